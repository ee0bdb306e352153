# Each directory <module>/ becomes the executable <module>_test.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*.cc)
list(TRANSFORM modules REPLACE "/.*" "")
list(REMOVE_DUPLICATES modules)
set(bench_test_options SHARDS 3) # Each of its three HotRow tests takes about a minute under a sanitizer.
foreach(module ${modules})
  file(GLOB_RECURSE sources ${module}/*.cc)
  chainps_add_test(${module}_test chainps_${module} ${sources} ${${module}_test_options})
endforeach()

# It starts a real etcd.
target_link_libraries(manager_test PRIVATE chainps_launcher)
