# The public C++ API, against clusters of real processes.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(api_test ${sources})
add_dependencies(api_test chainps)
target_compile_definitions(api_test PRIVATE CHAINPS_EXECUTABLE="$<TARGET_FILE:chainps>")
target_include_directories(api_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(api_test PRIVATE chainps_launcher GTest::gmock GTest::gtest_main)
add_test(NAME api_test COMMAND api_test)
