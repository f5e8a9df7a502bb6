add_library(random_client STATIC client.cpp recorder.cpp script.cpp specimen.cpp values.cpp)
target_link_libraries(random_client PUBLIC gridcast_sim gridcast_history)

add_library(fault_schedules STATIC damage.cpp saboteur.cpp schedule.cpp trial.cpp)
target_link_libraries(fault_schedules PUBLIC random_client gridcast_plan)

add_executable(fault-schedules schedules_main.cpp)
target_link_libraries(fault-schedules PRIVATE fault_schedules nlohmann_json::nlohmann_json)

add_executable(random-client random_client_main.cpp)
target_link_libraries(random-client PRIVATE random_client gridcast_runtime)
