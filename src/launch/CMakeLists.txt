gridcast_layer(launch USES base os grid membership storage observe config transport bootstrap runtime
               PRECOMPILED asio)

file(RELATIVE_PATH libraries ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR})
set_source_files_properties(mpi/variables.cpp PROPERTIES
  COMPILE_DEFINITIONS GRIDCAST_LIBRARIES_FROM_COMMAND="${libraries}" SKIP_PRECOMPILE_HEADERS ON)

find_package(PkgConfig)
if(PKG_CONFIG_FOUND AND NOT CMAKE_CROSSCOMPILING)
  pkg_check_modules(pmix QUIET IMPORTED_TARGET pmix)
endif()
if(pmix_FOUND)
  add_executable(gridcast-pmix mpi/pmix/main.cpp)
  target_link_libraries(gridcast-pmix PRIVATE gridcast_launch PkgConfig::pmix)
  # It searches where its libraries were found, with no padding. See cmake/RunPaths.cmake.
  set_target_properties(gridcast-pmix PROPERTIES BUILD_WITH_INSTALL_RPATH ON
                        INSTALL_RPATH_USE_LINK_PATH ON)
  install(TARGETS gridcast-pmix DESTINATION ${CMAKE_INSTALL_LIBDIR}/gridcast)
else()
  message(STATUS "Skipping --mpi openmpi: pkg-config does not know pmix")
endif()

# host/ is a state machine. Of the rest of Gridcast it may call only what does no I/O either.
set(pure "^gridcast::(base::|observe::|membership::give_out_ranks|Holders|Map|Shape|RankTable|config::(explain_variables|run_from|run_text|words)|storage::(PartList|checkpoint_name|judge_disks|layout_of|misfit|requests_stand|teller_among))")
add_custom_command(TARGET gridcast_launch PRE_LINK VERBATIM COMMAND_EXPAND_LISTS
  COMMAND sh ${PROJECT_SOURCE_DIR}/cmake/check-purity ${CMAKE_NM} ${pure}
          "$<FILTER:$<TARGET_OBJECTS:gridcast_launch>,INCLUDE,/host/[a-z_]+\\.cpp>")
