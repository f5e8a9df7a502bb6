// What a batch's calls on other communicators say about its outcome.
#pragma once

#include "history/record.hpp"

namespace gridcast::history {

// Why the batch should not have succeeded, or nothing. `communicator` is the batch's.
std::string fault_in_success(const HistoryCommunicator& communicator,
                             const HistoryCollective& batch);

// Whether they account for its failure. If not, its own calls must.
bool inner_calls_explain(const HistoryCommunicator& communicator, const HistoryCollective& batch);

}  // namespace gridcast::history
