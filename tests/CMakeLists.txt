find_package(GTest CONFIG REQUIRED)

chainps_add_precompiled_headers(chainps_test_headers <gmock/gmock.h> <gtest/gtest.h>)
target_link_libraries(chainps_test_headers PRIVATE GTest::gmock GTest::gtest_main)
target_compile_options(chainps_test_headers PRIVATE -O1)

# Defines and registers the GoogleTest executable `name`, which links `library`. The remaining arguments are its
# sources, which are optimized less than the library to compile faster.
function(chainps_add_test name library)
  add_executable(${name} ${ARGN})
  target_compile_options(${name} PRIVATE -O1)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${library} GTest::gmock GTest::gtest_main)
  chainps_use_precompiled_headers(${name} chainps_test_headers)
  add_test(NAME ${name} COMMAND ${name})
endfunction()

add_subdirectory(unit)
add_subdirectory(api)
add_subdirectory(history)
if(CHAINPS_BUILD_FUZZERS)
  add_subdirectory(fuzz)
endif()
if(CHAINPS_TEST_HOOKS)
  add_subdirectory(simulation)
endif()
