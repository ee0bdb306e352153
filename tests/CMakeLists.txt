find_package(GTest REQUIRED)

# Each directory tests/unit/<module>/ becomes the executable <module>_test.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module ${modules})
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cc)
  add_executable(${module}_test ${sources})
  target_link_libraries(${module}_test PRIVATE chainps_${module} GTest::gtest GTest::gtest_main)
  add_test(NAME ${module}_test COMMAND ${module}_test)
endforeach()
