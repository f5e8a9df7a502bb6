#include "cancels.hpp"

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "open_mpi_flaws.hpp"
#include "over_provider.hpp"
#include "waiting.hpp"

namespace gridcast::mpi {
namespace {

constexpr ofi::ReceiveNumber kHasMatched = UINT64_MAX;  // The provider has no such receive.

// The receives whose cancel may fail, by the last use of each handle.
class Receives {
 public:
  void note(MPI_Request request, std::optional<ofi::ReceiveNumber> number) {
    if (!number && !has_had_any_) return;
    const std::scoped_lock lock(mutex_);
    has_had_any_ = true;
    number ? void(numbers_[request] = *number) : void(numbers_.erase(request));
  }
  std::optional<ofi::ReceiveNumber> find(MPI_Request request) {
    const std::scoped_lock lock(mutex_);
    const auto found = numbers_.find(request);
    return found == numbers_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  std::atomic<bool> has_had_any_ = false;
  std::mutex mutex_;
  std::map<MPI_Request, ofi::ReceiveNumber> numbers_;
};

// Never destroyed, since an exit handler may make calls.
Receives& receives() {
  static auto* const only = new Receives;
  return *only;
}

// A request of Open MPI's begins with a pointer to its class, and that with its name, unless it was
// built for debugging (opal/class/opal_object.h).
bool is_send_of_open_mpi_4([[maybe_unused]] MPI_Request request) {
#ifdef OPEN_MPI
  constexpr std::uintptr_t kMarkOfDebugging = 0xdeafbeeddeafbeed;
  if (request == nullptr || !is_open_mpi_4_over_provider()) return false;
  const char* const* const kind = *reinterpret_cast<const char* const* const*>(request);
  return reinterpret_cast<std::uintptr_t>(kind) != kMarkOfDebugging &&
         std::string_view(*kind).ends_with("_send_request_t");
#else
  return false;
#endif
}

bool cancel_fails(MPI_Request request) {
  const std::optional<ofi::ReceiveNumber> number = receives().find(request);
  if (!number) return is_send_of_open_mpi_4(request);
  return *number == kHasMatched || !provided_rank()->withdraw(*number);
}

}  // namespace

StartingRequest::StartingRequest() : asks_provider_(!kForOpenMpi && provided_rank() != nullptr) {
  if (asks_provider_) provided_rank()->take_receive_from_any_rank();
}

int StartingRequest::note(int code, const MPI_Request* request) const {
  if (code == MPI_SUCCESS) {
    receives().note(*request,
                    asks_provider_ ? provided_rank()->take_receive_from_any_rank() : std::nullopt);
  }
  return code;
}

int StartingRequest::note_matched(int code, const MPI_Request* request) {
  if (code == MPI_SUCCESS && is_meant_for_provider()) receives().note(*request, kHasMatched);
  return code;
}

int start_receive(void* room, int count, MPI_Datatype type, int from, int tag, MPI_Comm comm,
                  MPI_Request* request) {
  const StartingRequest starting;
  return starting.note(GRIDCAST_HOST(Irecv)(room, count, type, from, tag, comm, request), request);
}

}  // namespace gridcast::mpi

using namespace gridcast::mpi;

#if MPI_VERSION >= 4
GRIDCAST_ENTRY(Irecv_c)
(void* room, MPI_Count count, MPI_Datatype type, int from, int tag, MPI_Comm comm,
 MPI_Request* request) {
  const StartingRequest starting;
  return starting.note(GRIDCAST_HOST(Irecv_c)(room, count, type, from, tag, comm, request),
                       request);
}
#endif

GRIDCAST_ENTRY(Recv_init)
(void* room, int count, MPI_Datatype type, int from, int tag, MPI_Comm comm, MPI_Request* request) {
  const StartingRequest starting;
  return starting.note(GRIDCAST_HOST(Recv_init)(room, count, type, from, tag, comm, request),
                       request);
}

GRIDCAST_ENTRY(Grequest_start)
(MPI_Grequest_query_function* query, MPI_Grequest_free_function* free,
 MPI_Grequest_cancel_function* cancel, void* state, MPI_Request* request) {
  const StartingRequest starting;
  return starting.note(GRIDCAST_HOST(Grequest_start)(query, free, cancel, state, request), request);
}

GRIDCAST_ENTRY(Cancel)(MPI_Request* request) {
  // MPICH's one turn finds only the cancel's own end, so a loop of cancels would serve no window.
  if (!kForOpenMpi && provided_rank() != nullptr) poll_host();
  return request != nullptr && cancel_fails(*request) ? MPI_SUCCESS
                                                      : GRIDCAST_HOST(Cancel)(request);
}
