add_library(random_client STATIC client.cpp drawn_pattern.cpp recorder.cpp replay_program.cpp
            replay_script.cpp script.cpp specimen.cpp trade.cpp values.cpp)
target_link_libraries(random_client PUBLIC gridcast_sim gridcast_history)

add_library(fault_schedules STATIC alibis.cpp ballots.cpp blight.cpp bottlenecks.cpp cpu_limit.cpp damage.cpp
            excuses.cpp half_restarts.cpp placements.cpp relapses.cpp replay_causes.cpp replay_saboteur.cpp
            replay_trial.cpp saboteur.cpp schedule.cpp trial.cpp)
target_link_libraries(fault_schedules PUBLIC random_client gridcast_plan gridcast_runtime)

add_executable(fault-schedules schedules_main.cpp)
target_link_libraries(fault-schedules PRIVATE fault_schedules nlohmann_json::nlohmann_json)

add_executable(random-client random_client_main.cpp)
target_link_libraries(random-client PRIVATE random_client gridcast_runtime)

add_executable(replay-client replay_client_main.cpp)
target_link_libraries(replay-client PRIVATE random_client gridcast_runtime)

add_library(real_trial STATIC real_trial.cpp)
target_link_libraries(real_trial PUBLIC fault_schedules gridcast_launch gridcast_history)
target_compile_definitions(real_trial PRIVATE GRIDCAST_RANDOM_CLIENT="$<TARGET_FILE:random-client>")
add_dependencies(real_trial random-client)

add_executable(process-faults processes_main.cpp)
target_link_libraries(process-faults PRIVATE fault_schedules real_trial)

gridcast_precompiled(standard random_client fault_schedules random-client replay-client real_trial)
gridcast_precompiled(command fault-schedules process-faults)

gridcast_tests(faults QUICK USES fault_schedules real_trial)
add_test(NAME faults.EveryPlantedBugStillFitsTheCode
         COMMAND ${PROJECT_SOURCE_DIR}/tools/plant-bugs --check)
