find_package(Python 3.9 REQUIRED COMPONENTS Interpreter)

add_test(NAME audit.a_hidden_death_is_noticed_however_soon_the_rank_is_back
         COMMAND ${Python_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/silent_change_test.py)
add_test(NAME audit.only_what_the_promises_allow_excuses_an_eviction_or_a_refusal
         COMMAND ${Python_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/excuses_test.py)

# The clients are built as a user's would be, so they cannot load a sanitized library.
if(NOT GRIDCAST_SANITIZE)
  add_test(NAME audit.promises_hold_while_nodes_are_killed_and_forgeries_are_caught
           COMMAND ${Python_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/run
                   --build ${PROJECT_BINARY_DIR} --out ${CMAKE_CURRENT_BINARY_DIR}/quick
                   quick-* long-quick ledger-quick subtle-mismatches wrong-calls colliding-names
                   piece-held-output piece-differing-functions piece-precedence piece-second-join
                   piece-forms-of-operations piece-doomed-tables piece-harmless-exception)
  set_tests_properties(audit.promises_hold_while_nodes_are_killed_and_forgeries_are_caught
                       PROPERTIES COST 120)  # It is long, so it starts first.
  # These have real timeouts, and mostly wait for them.
  add_test(NAME audit.named_runs_keep_their_promises_as_machines_and_disks_fail
           COMMAND ${Python_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/run
                   --build ${PROJECT_BINARY_DIR} --out ${CMAKE_CURRENT_BINARY_DIR}/named --jobs 5
                   ledger-named-0 ledger-shared-0 ledger-operated-1 ledger-bad-disks-0 ledger-order-2)
  set_tests_properties(audit.named_runs_keep_their_promises_as_machines_and_disks_fail
                       PROPERTIES COST 120 PROCESSORS 4)
endif()
