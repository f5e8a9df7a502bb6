# Each source in these folders is a program of its own, which harness.py finds by its name.
function(job_programs folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp ${folder}/*.c)
  foreach(source ${sources})
    get_filename_component(name ${source} NAME_WE)
    add_executable(jobs_${name} ${source})
    set_target_properties(jobs_${name} PROPERTIES OUTPUT_NAME ${name}
                          RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
    target_link_libraries(jobs_${name} PRIVATE ${ARGN} Threads::Threads ${CMAKE_DL_LIBS})
  endforeach()
endfunction()
job_programs(programs gridcast)
job_programs(simulated gridcast_sim)

add_library(joins_when_loaded MODULE libraries/joins_when_loaded.cpp)
set_target_properties(joins_when_loaded PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(joins_when_loaded PRIVATE gridcast)

file(GLOB scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.py)
foreach(script ${scripts})
  gridcast_script_tests(jobs ${script})
endforeach()
