foreach(host openmpi mpich)
  if(NOT TARGET gridcast_${host})
    continue()
  endif()
  foreach(program head_count random_calls restarting_model scenes)
    add_executable(${program}_${host} ${program}.cpp)
    target_link_libraries(${program}_${host} PRIVATE PkgConfig::${host} Threads::Threads
                          ${CMAKE_DL_LIBS})
    set_target_properties(${program}_${host} PROPERTIES
                          RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  endforeach()
  add_library(ensemble_layer_${host} MODULE ensemble_layer.cpp)
  target_link_libraries(ensemble_layer_${host} PRIVATE PkgConfig::${host})
  set_target_properties(ensemble_layer_${host} PROPERTIES
                        LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  gridcast_script_tests(${host} other_programs_test.py HOST_MPI=${host} CORES 3)
  gridcast_script_tests(${host} drop_in_test.py HOST_MPI=${host} CORES 3)  # MPI's ranks spin.
endforeach()

if(TARGET gridcast_openmpi)
  gridcast_script_tests(openmpi debian_programs_test.py HOST_MPI=openmpi CORES 4)
endif()

if(TARGET gridcast_openmpi AND TARGET gridcast-fi AND TARGET gridcast-pmix)
  foreach(program provider_scenes side_road_scenes)
    add_executable(${program} ${program}.cpp)
    target_link_libraries(${program} PRIVATE PkgConfig::openmpi Threads::Threads)
    set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  endforeach()
  gridcast_script_tests(provider provider_test.py CORES 3)
  gridcast_script_tests(provider side_roads_test.py CORES 3)
endif()
