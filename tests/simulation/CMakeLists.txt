file(GLOB sources CONFIGURE_DEPENDS runtime/*.cc cluster/*.cc workload/*.cc checkers/*.cc faults/*.cc)
add_library(chainps_simulation STATIC ${sources} simulation.cc random_run.cc seed_sweep.cc)
target_include_directories(chainps_simulation PUBLIC .)
target_link_libraries(chainps_simulation PUBLIC chainps_checkpoint chainps_membership)
chainps_use_precompiled_headers(chainps_simulation chainps_common_headers)

add_executable(simulator main.cc)
target_link_libraries(simulator PRIVATE chainps_simulation chainps_cli11)
chainps_link_portably(simulator)

file(GLOB test_sources CONFIGURE_DEPENDS scenarios/*.cc *_test.cc)
chainps_add_test(simulation_test chainps_simulation ${test_sources} SHARDS 32)
include(seeded_progress_bugs.cmake)
