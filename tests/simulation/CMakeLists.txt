file(GLOB sources CONFIGURE_DEPENDS runtime/*.cc cluster/*.cc workload/*.cc checkers/*.cc faults/*.cc)
add_library(chainps_simulation STATIC ${sources} simulation.cc random_run.cc seed_sweep.cc)
target_include_directories(chainps_simulation PUBLIC .)
target_link_libraries(chainps_simulation PUBLIC chainps_chain chainps_membership)

add_executable(simulator main.cc)
target_link_libraries(simulator PRIVATE chainps_simulation)

file(GLOB test_sources CONFIGURE_DEPENDS scenarios/*.cc *_test.cc)
add_executable(simulation_test ${test_sources})
target_link_libraries(simulation_test PRIVATE chainps_simulation GTest::gtest GTest::gtest_main)
add_test(NAME simulation_test COMMAND simulation_test)

# The files are small and include the same large headers.
set_target_properties(chainps_simulation simulation_test PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 4)
