# The rank links what users link, and takes only sim/random.hpp from inside.
add_executable(careless-rank careless.cpp)
target_include_directories(careless-rank PRIVATE ${PROJECT_BINARY_DIR}/layers/sim)
target_link_libraries(careless-rank PRIVATE gridcast compiled_fmt Threads::Threads)

add_executable(careless-job job.cpp harsh_faults.cpp)
target_include_directories(careless-job PRIVATE ${PROJECT_BINARY_DIR}/layers/sim)
target_link_libraries(careless-job PRIVATE gridcast_launch nlohmann_json::nlohmann_json)

add_subdirectory(endings)

set(languages cpp)
if(TARGET gridcast_python)
  list(APPEND languages python)
endif()
foreach(language ${languages})
  add_test(NAME careless.every_success_is_right_in_${language}
           COMMAND Python::Interpreter ${PROJECT_SOURCE_DIR}/tools/careless-campaign
                   --build ${PROJECT_BINARY_DIR} --program habits --language ${language}
                   --count 12 --jobs 4)
  set_tests_properties(careless.every_success_is_right_in_${language} PROPERTIES
                       COST 90 PROCESSORS 8 TIMEOUT 900)
endforeach()

foreach(language c fortran openmpi mpich)
  if(TARGET ending_${language})
    list(APPEND languages ${language})
  endif()
endforeach()
foreach(language ${languages})
  add_test(NAME careless.no_ending_spoils_a_success_in_${language}
           COMMAND Python::Interpreter ${PROJECT_SOURCE_DIR}/tools/careless-campaign
                   --build ${PROJECT_BINARY_DIR} --program endings --language ${language}
                   --each-ending-once --jobs 8)
  set_tests_properties(careless.no_ending_spoils_a_success_in_${language} PROPERTIES
                       PROCESSORS 4 TIMEOUT 900)
endforeach()
