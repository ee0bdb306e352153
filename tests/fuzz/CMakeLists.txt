# Each NAME_fuzzer.cc implements fuzz_target.h, and becomes the libFuzzer executable NAME_fuzzer.
add_library(chainps_fuzz_entry_points OBJECT entry_points.cc)
target_link_libraries(chainps_fuzz_entry_points PUBLIC chainps_queue chainps_server chainps_serving)
target_include_directories(chainps_fuzz_entry_points PUBLIC ${PROJECT_SOURCE_DIR}/tests)

file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE chainps_fuzz_entry_points)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
endforeach()
