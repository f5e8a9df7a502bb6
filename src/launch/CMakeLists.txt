gridcast_layer(launch USES base os grid storage observe config transport bootstrap runtime
               PRECOMPILED asio)

# host/ is a state machine. Of the rest of Gridcast it may call only what does no I/O either.
set(pure "^gridcast::(base::|observe::|Holders|Map|Shape|RankTable|config::(explain_variables|run_from|run_text|words)|storage::(PartList|judge_disks|layout_of|misfit|teller_among))")
add_custom_command(TARGET gridcast_launch PRE_LINK VERBATIM COMMAND_EXPAND_LISTS
  COMMAND sh ${PROJECT_SOURCE_DIR}/cmake/check-purity ${CMAKE_NM} ${pure}
          "$<FILTER:$<TARGET_OBJECTS:gridcast_launch>,INCLUDE,/host/[a-z_]+\\.cpp>")
