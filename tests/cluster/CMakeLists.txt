# It is written beside the executables, where the tests find it through PATH.
add_library(step_killer MODULE step_killer.cc)
set_target_properties(step_killer PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
target_link_libraries(step_killer PRIVATE ${CMAKE_DL_LIBS})

add_library(sync_delayer MODULE sync_delayer.cc)
set_target_properties(sync_delayer PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

add_library(clock_stepper MODULE clock_stepper.cc)
set_target_properties(clock_stepper PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
