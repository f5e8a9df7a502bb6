add_library(launcher_simulation STATIC resume.cpp folders.cpp play.cpp promises.cpp ranks.cpp
            scene.cpp wires.cpp world.cpp)
target_link_libraries(launcher_simulation PUBLIC gridcast_launch)
gridcast_precompiled(standard launcher_simulation)

add_executable(launcher-schedules main.cpp)
target_link_libraries(launcher-schedules PRIVATE launcher_simulation nlohmann_json::nlohmann_json)

file(GLOB scenes CONFIGURE_DEPENDS scenes/*.txt)
foreach(scene ${scenes})
  get_filename_component(name ${scene} NAME_WE)
  add_test(NAME launch.Scene.${name} COMMAND launcher-schedules ${scene})
endforeach()
foreach(first 0 500 1000 1500 1000000)
  add_test(NAME launch.Schedules.from_${first}
           COMMAND ${PROJECT_SOURCE_DIR}/tools/launcher-campaign
                   --program $<TARGET_FILE:launcher-schedules> --first ${first} --count 500 --jobs 1)
endforeach()

# These still break a promise (journal/decisions/starting-mpi-programs.md). A fix moves its scene.
file(GLOB open_scenes CONFIGURE_DEPENDS open/*.txt)
foreach(scene ${open_scenes})
  get_filename_component(name ${scene} NAME_WE)
  add_test(NAME launch.OpenScene.${name} COMMAND launcher-schedules ${scene})
  set_tests_properties(launch.OpenScene.${name} PROPERTIES
                       PASS_REGULAR_EXPRESSION "FAILED: a host that was away never heard of the end")
endforeach()
