chainps_add_precompiled_headers(chainps_test_headers <gmock/gmock.h> <gtest/gtest.h>)
target_link_libraries(chainps_test_headers PRIVATE GTest::gmock GTest::gtest_main)

# Each directory <module>/ becomes the executable <module>_test.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.cc)
list(TRANSFORM modules REPLACE "/.*" "")
list(REMOVE_DUPLICATES modules)
foreach(module ${modules})
  file(GLOB sources ${module}/*.cc)
  add_executable(${module}_test ${sources})
  target_include_directories(${module}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${module}_test PRIVATE chainps_${module} GTest::gmock GTest::gtest_main)
  chainps_use_precompiled_headers(${module}_test chainps_test_headers)
  add_test(NAME ${module}_test COMMAND ${module}_test)
endforeach()

# It starts a real etcd.
target_link_libraries(manager_test PRIVATE chainps_launcher)
target_link_libraries(bench_test PRIVATE chainps_store)
