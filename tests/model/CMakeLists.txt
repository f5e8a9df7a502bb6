find_program(SPIN spin)
if(SPIN)
  add_test(NAME model.HoldsOnALineOfThreeWithTwoFaults
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model 1 3 0 2)
  add_test(NAME model.HoldsOnTwoByTwoWithOneFault
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model 2 2 0 1)
  add_test(NAME model.BeginsANewJobOnceBothOfTwoNodesHaveRestarted
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model 1 2 0 5)
  add_test(NAME model.HoldsWhenTwoLeadersAreCutOffWithTheirVotes
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model rivals)
  add_test(NAME model.HoldsWhenNodesAreStartedAgainWhileTheyStillRun
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model twins 3)
  add_test(NAME model.GivesEachRankOneHolderThroughTwoFaultsWithASpare
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model spares 1 3 0 2)
  add_test(NAME model.KeepsRanksWaitingOnlyWhileNodesAreTooFew
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model holders 6 4 0)
  add_test(NAME model.LeavesNoRankWithoutAHolderThoughMoreNodesAreIdleThanSpare
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model holders 7 6 2)
  add_test(NAME model.RanksGoToSparesThatHaveTheWholeRecord
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model holders 6 4 1)
  add_test(NAME model.AStreamSurvivesTwoLossesOrNewMaps
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model stream 3 2 2)
  add_test(NAME model.RestoresTheNewestCheckpointThroughTwoDeaths
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model checkpoints 2)
  add_test(NAME model.KeepsTheCheckpointThroughAMoveAndADeath
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model moves 1)
  add_test(NAME model.ARestoreGivesEachStepItsOwnTeams
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model names 1)
  add_test(NAME model.ReplacesNoFinishedRankThroughSixDeaths
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model leaving 6)
  add_test(NAME model.EachPlaceEndsWithOneHostThroughCutsAndReboots
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model places 3)
  add_test(NAME model.ABatchHasOneOutcomeThroughAStrayRankAndAFault
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model batch 1)
  add_test(NAME model.CallsOnOtherCommunicatorsShareTheirBatchsOutcome
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model inner-calls 2 1)
  add_test(NAME model.RoundsCommitOnlyWhatAllHoldAndLeaveAMismatchToTheTree
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model rounds 2)
  add_test(NAME model.AMeetingHoldsForAllOfANodesRanksOrForNone
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model meetings 3)
  add_test(NAME model.RanksDoNotMeetOnceTheirNodeFailsTheirCalls
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model meetings 2)
  add_test(NAME model.TwoAttemptsNeverUndoEachOtherAsTheirDisksChange
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model disks 2 2 1)
  add_test(NAME model.NoResumeThatAStopHadHeardOfBeginsTheNextAttempt
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model pauses 2 1 1)
  add_test(NAME model.ADiskThatIsPutBackFromABackupTakesNoRunBack
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model backups 1)
  add_test(NAME model.ASnapshotAloneTakesNoRunBack
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model backups 3)
  if(NOT GRIDCAST_SANITIZE)  # It takes minutes, and sanitizers do not change it.
    add_test(NAME model.ABackupFromAnyTimeTakesNoRunBack
             COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model backups 2)
  endif()
  add_test(NAME model.DisksThatBelongToMachinesLoseNothingAndBeginNoAttemptInVain
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model seats 3 2 1 1 1)
  add_test(NAME model.KeptCheckpointsStayWholeThroughPowerCutsAndGoingBack
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model kept 5 3)
  add_test(NAME model.AnArchiveAlwaysHasAWholeCheckpoint
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model archive 2)
  add_test(NAME model.ARunGoesBackOnlyToWhatItsDisksWereLastAskedFor
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model going_back 3 1)
  add_test(NAME model.ARequestToGoBackNeverActsOnceTheRunHasPassedIt
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model going_back 2 2)
  foreach(model kept archive going_back)
    add_test(NAME model.FindsEachPlantedBug.${model}
             COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model bugs ${model})
  endforeach()
  add_test(NAME model.AnAttemptHasOneFirstMapThoughItLacksANode
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model founders)
  foreach(needed 1 2)
    add_test(NAME model.NoRankOutlivesItsMpiAttempt.${needed}
             COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model lease ${needed})
  endforeach()
  add_test(NAME model.FindsEachPlantedBug.lease
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model bugs lease)
  add_test(NAME model.AMoveCostsNoMajority COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model movers)
  foreach(ranks 2 3)
    add_test(NAME model.NoMoveMakesACheckpointLessSafe.${ranks}
             COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model safe_moves ${ranks})
  endforeach()
  add_test(NAME model.LostCopiesAreRemadeWhileProgramsCompute
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model mending 2)
  add_test(NAME model.ALoneDeathIsReplayedAtAnyMomentOfTwoTimesteps
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model replay 3 6 1)
  add_test(NAME model.TwoDeathsAreReplayedUnlessOneTookTheOthersRecord
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model replay 4 3 2)
  add_test(NAME model.AReplayMixesNoTwoLivesThroughThreeFaults
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model replay 3 3 3)
  add_test(NAME model.ABatchThatBeginsAgainMixesNoTwoLives
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model replayed_batch 2 2)
  add_test(NAME model.AMessageKeepsADeathFromBeingReplayedOnlyUntilTheNextSave
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model replayed_messages 4 2)
  add_test(NAME model.ATakeoverTakesBackOnlyADyingRanksDrop
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model replayed_drops 4 3)
  add_test(NAME model.AWithdrawnSaveIsMadeAgainUnderTheSameNumbersOnAll
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model withdrawn_save 4)
  add_test(NAME model.NoMessageCrossesAChangeThatIsToldAgain
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model told_again 4)
  foreach(case order losses late changes saves leaves borrows)
    add_test(NAME model.TwoMessagesKeepTheirRules.${case}
             COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model messages ${case} 2)
  endforeach()
  foreach(case saves leaves)
    add_test(NAME model.AMessageKeepsItsRulesAsMembersChange.${case}
             COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model messages ${case}+changes 1)
  endforeach()
  foreach(spares 1 3)
    add_test(NAME model.ATorusThatIsCutInTwoKeepsItsCheckpoint.${spares}
             COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model cut_offs 9 ${spares})
  endforeach()
  add_test(NAME model.AHomeGivesItsRanksOnlyTheConfirmedImage
           COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model sent_home 3)
  foreach(model cut_offs sent_home safe_moves mending holders replay replayed_batch replayed_messages replayed_drops withdrawn_save told_again messages)
    add_test(NAME model.FindsEachPlantedBug.${model}
             COMMAND ${PROJECT_SOURCE_DIR}/tools/check-model bugs ${model})
  endforeach()
  get_directory_property(models TESTS)
  set_tests_properties(${models} PROPERTIES COST 60)  # They are long, so they start first.
endif()
