# Each source in these folders is a program of its own, which harness.py finds by its name.
function(job_programs folder)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp ${folder}/*.c)
  foreach(source ${sources})
    get_filename_component(name ${source} NAME_WE)
    add_executable(jobs_${name} ${source})
    set_target_properties(jobs_${name} PROPERTIES OUTPUT_NAME ${name}
                          RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
    target_link_libraries(jobs_${name} PRIVATE ${ARGN} Threads::Threads ${CMAKE_DL_LIBS})
    if(folder STREQUAL simulated)  # The rest are compiled as a user's would be.
      gridcast_precompiled(standard jobs_${name})
    endif()
  endforeach()
endfunction()
job_programs(programs gridcast)
job_programs(simulated gridcast_sim)
target_link_libraries(jobs_hybrid PRIVATE gomp)
target_link_libraries(jobs_program_threads PRIVATE gomp)
add_library(sums_without_rtti SHARED libraries/sums_without_rtti.cpp)
set_target_properties(sums_without_rtti PROPERTIES CXX_VISIBILITY_PRESET hidden
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_compile_options(sums_without_rtti PUBLIC -fno-rtti)
target_link_libraries(sums_without_rtti PRIVATE gridcast)
target_link_libraries(jobs_without_rtti PRIVATE sums_without_rtti)

# Its tests compile it in several ways. This gives it flags for the lint.
add_library(own_merge OBJECT libraries/own_merge.cpp)
target_link_libraries(own_merge PRIVATE gridcast)
foreach(gain 1 7)
  add_library(gain_${gain} SHARED libraries/gain.cpp)
  set_target_properties(gain_${gain} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_compile_definitions(gain_${gain} PRIVATE GAIN=${gain})
endforeach()
target_link_libraries(jobs_sums_its_shares PRIVATE gain_1)

add_library(joins_when_loaded MODULE libraries/joins_when_loaded.cpp)
set_target_properties(joins_when_loaded PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(joins_when_loaded PRIVATE gridcast)

add_library(fork_fails MODULE libraries/fork_fails.cpp)
set_target_properties(fork_fails PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(fork_fails PRIVATE ${CMAKE_DL_LIBS})

add_library(sync_hangs MODULE libraries/sync_hangs.cpp)
set_target_properties(sync_hangs PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

add_library(shifted_clock MODULE libraries/shifted_clock.cpp)
set_target_properties(shifted_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

add_library(slow_writes MODULE libraries/slow_writes.cpp)
set_target_properties(slow_writes PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

foreach(library stale_listings prelinked_vdso)
  add_library(${library} MODULE libraries/${library}.cpp)
  set_target_properties(${library} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${library} PRIVATE ${CMAKE_DL_LIBS})
endforeach()

add_library(no_malloc_after_fork MODULE libraries/no_malloc_after_fork.cpp)
set_target_properties(no_malloc_after_fork PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

add_library(fork_kills MODULE libraries/fork_kills.cpp)
set_target_properties(fork_kills PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(fork_kills PRIVATE ${CMAKE_DL_LIBS})

# Programs and a library that carry libstdc++, or the unwinder too.
execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libstdc++.a
                OUTPUT_VARIABLE static_cpp_library OUTPUT_STRIP_TRAILING_WHITESPACE)
if(IS_ABSOLUTE "${static_cpp_library}" AND NOT GRIDCAST_SANITIZE)
  foreach(part libstdcxx unwinder)
    add_executable(unwinding_with_${part} programs/unwinding.cpp)
    target_link_libraries(unwinding_with_${part} PRIVATE gridcast Threads::Threads ${CMAKE_DL_LIBS})
    target_link_options(unwinding_with_${part} PRIVATE -static-libstdc++)
  endforeach()
  target_link_options(unwinding_with_unwinder PRIVATE -static-libgcc)
  foreach(library throws_privately unwinds_privately)
    add_library(${library} MODULE libraries/throws_privately.cpp)
    target_link_options(${library} PRIVATE -static-libstdc++ LINKER:--exclude-libs,ALL)
  endforeach()
  target_link_options(unwinds_privately PRIVATE -static-libgcc)
  set_target_properties(unwinding_with_libstdcxx unwinding_with_unwinder throws_privately
                        unwinds_privately PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
endif()

file(GLOB_RECURSE scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.py)
foreach(script ${scripts})
  gridcast_script_tests(jobs ${script})
endforeach()
gridcast_script_tests(jobs.05d548f0 disks/stored_runs_test.py STORED_BY=05d548f0)
gridcast_script_tests(jobs.tcp mpi/standby_test.py LINKS=tcp)
# These wait longest, so they start first even before CTest has timed them.
set_tests_properties(
  jobs.ALostMachine.whose_script_has_gone_on_waits_beyond_its_usual_patience_for_the_others_to_follow
  jobs.Leaving.a_stop_that_meets_a_launcher_as_it_leaves_ends_the_job_or_says_that_it_did_not
  jobs.AShortWeek.the_ocean_keeps_its_bits_through_a_dead_machine_and_a_power_cut_that_loses_a_disk
  jobs.FailingAllocations.in_rejoin_on_a_rank_that_dies_slowly
  PROPERTIES COST 120)
