// Flaws 1 and 4 to 6 of open_mpi_flaws.hpp.
#include <algorithm>
#include <atomic>
#include <climits>
#include <cstdio>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <utility>

#include "cancels.hpp"
#include "datatype.hpp"
#include "open_mpi_flaws.hpp"
#include "open_mpi_layouts.hpp"
#include "over_provider.hpp"
#include "summary.hpp"
#include "twins.hpp"

namespace gridcast::mpi {
namespace {

// Every send goes through these three of the table `mca_pml` (ompi/mca/pml/pml.h), those of the
// host's own collectives too.
struct Sends {
  using Begin = int (*)(const void* data, std::size_t count, MPI_Datatype type, int to, int tag,
                        int mode, MPI_Comm comm, MPI_Request* request);
  Begin make_request;
  Begin start;
  int (*send)(const void* data, std::size_t count, MPI_Datatype type, int to, int tag, int mode,
              MPI_Comm comm);
};
constexpr int kBuffered = 2;  // These two are modes.
constexpr int kStandard = 4;
Sends hosts_own{};

// Flaw 5. A request has a function to start it, and next to that one to free it
// (ompi/request/request.h).
using Free = int (*)(MPI_Request* request);
void* hosts_start_of_requests = nullptr;  // Only under MPI_THREAD_MULTIPLE.
std::atomic<Free> hosts_free = nullptr;

void apart_from_other_threads(const std::function<void()>& work) {
  const BlockingCall blocking(false);
  provided_rank()->between_handlers(kept<void (*)(), "opal_progress">(), work);
}

void await_other_threads() {
  if (hosts_start_of_requests != nullptr) apart_from_other_threads([] {});
}

int free_apart(MPI_Request* request) {
  int code = MPI_SUCCESS;
  apart_from_other_threads([&] { code = hosts_free.load()(request); });
  return code;
}

// Returns the `code` of the call that has made it.
int guard_its_end(int code, const MPI_Request* request) {
  if (code != MPI_SUCCESS || hosts_start_of_requests == nullptr) return code;
  constexpr std::size_t kLeastWords = 32;  // Of a request to send.
  // NOLINTNEXTLINE(performance-no-int-to-ptr): MPICH's handles are numbers, but never come here.
  const std::span words(reinterpret_cast<void**>(*request), kLeastWords);
  const auto start = std::ranges::find(words, hosts_start_of_requests);
  if (start == words.end()) return code;
  auto& free = reinterpret_cast<Free&>(start[1]);
  if (free != free_apart) hosts_free = std::exchange(free, free_apart);
  return code;
}

int start(const void* data, std::size_t count, MPI_Datatype type, int to, int tag, int mode,
          MPI_Comm comm, MPI_Request* request) {
  return guard_its_end(hosts_own.start(data, count, type, to, tag, mode, comm, request), request);
}

// The data's bytes, if they are one stretch of memory. The host's own collectives send datatypes
// that have no envelope, so Datatype would not do.
std::optional<std::span<const std::byte>> only_stretch(const void* data, std::size_t count,
                                                       MPI_Datatype type) {
  std::optional<MPI_Aint> first;
  std::size_t bytes = 0;
  bool is_one = true;
  for_each_stretch(count, type, [&](MPI_Aint offset, std::size_t more) {
    if (!first) first = offset;
    is_one = offset == *first + static_cast<MPI_Aint>(std::exchange(bytes, bytes + more));
    return is_one;
  });
  if (!is_one) return std::nullopt;
  const MPI_Aint start = reinterpret_cast<MPI_Aint>(data) + first.value_or(0);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): `data` may be MPI_BOTTOM.
  return std::span(reinterpret_cast<const std::byte*>(start), bytes);
}

int make_request(const void* data, std::size_t count, MPI_Datatype type, int to, int tag, int mode,
                 MPI_Comm comm, MPI_Request* request) {
  if (mode == kBuffered && !MendedCall::is_open()) {
    std::fputs(
        "gridcast: MPI_Bsend_init has gone straight to Open MPI, which then sends wrong data over "
        "libfabric. "
        "Call it by name or through dlsym(RTLD_DEFAULT), or use --mpi mpich\n",
        stderr);
    gridcast::abort(kBadInput);
  }
  const auto bytes = is_open_mpi_4_over_provider() ? only_stretch(data, count, type) : std::nullopt;
  const int code = bytes ? hosts_own.make_request(bytes->data(), bytes->size(), MPI_BYTE, to, tag,
                                                  mode, comm, request)
                         : hosts_own.make_request(data, count, type, to, tag, mode, comm, request);
  return guard_its_end(code, request);
}

int start_and_wait(const void* data, std::size_t count, MPI_Datatype type, int to, int tag,
                   int mode, MPI_Comm comm) {
  MPI_Request request = MPI_REQUEST_NULL;
  int code = start(data, count, type, to, tag, mode, comm, &request);
  for (int is_complete = 0; code == MPI_SUCCESS && is_complete == 0;)
    code = GRIDCAST_HOST(Request_get_status)(request, &is_complete, MPI_STATUS_IGNORE);
  return code == MPI_SUCCESS ? GRIDCAST_HOST(Wait)(&request, MPI_STATUS_IGNORE) : code;
}

// `osc pt2pt` answers MPI_Compare_and_swap from inside the host's poll, with a lock that a further
// poll would wait for. It sends one value, on a communicator of its own.
bool may_answer_a_swap(std::size_t count, MPI_Datatype type, int mode, MPI_Comm comm) {
  constexpr std::size_t kLongestValue = 16;
  return count == 1 && mode == kStandard && bytes_in(1, type) <= kLongestValue &&
         twin_of(comm) == nullptr;
}

// Open MPI 4.1.4 never frees a datatype that a request has held, so this one gives it bytes.
int send(const void* data, std::size_t count, MPI_Datatype type, int to, int tag, int mode,
         MPI_Comm comm) {
  int is_finalized = 0;
  GRIDCAST_HOST(Finalized)(&is_finalized);
  if (is_finalized != 0 || may_answer_a_swap(count, type, mode, comm))
    return hosts_own.send(data, count, type, to, tag, mode, comm);
  if (!is_open_mpi_4_over_provider()) return start_and_wait(data, count, type, to, tag, mode, comm);
  if (const auto bytes = only_stretch(data, count, type))
    return start_and_wait(bytes->data(), bytes->size(), MPI_BYTE, to, tag, mode, comm);
  const std::size_t size = bytes_in(static_cast<MPI_Count>(count), type);
  const std::unique_ptr<std::byte[]> packed(size <= INT_MAX ? new (std::nothrow) std::byte[size]
                                                            : nullptr);
  int filled = 0;
  if (packed && GRIDCAST_HOST(Pack)(data, int(count), type, packed.get(), int(size), &filled,
                                    private_self()) == MPI_SUCCESS)
    return start_and_wait(packed.get(), size, MPI_BYTE, to, tag, mode, comm);
  return start_and_wait(data, count, type, to, tag, mode, comm);
}

#ifdef OPEN_MPI
// The program holds a request to MPI_PROC_NULL, which is complete as soon as it starts.
class BufferedSends {
 public:
  struct Send {
    const void* data;
    int count;
    MPI_Datatype type;
    int to;
    int tag;
    MPI_Comm comm;
    MPI_Request keeper;  // It never starts, and keeps the type and the communicator alive.
  };

  bool empty() const { return count_ == 0; }
  void add(MPI_Request request, const Send& send) {
    const std::scoped_lock lock(mutex_);
    sends_.emplace(request, send);
    ++count_;
  }
  std::optional<Send> find(MPI_Request request, bool forgets = false) {
    if (empty()) return std::nullopt;
    const std::scoped_lock lock(mutex_);
    const auto found = sends_.find(request);
    if (found == sends_.end()) return std::nullopt;
    const Send send = found->second;
    if (forgets) count_ -= sends_.erase(request);
    return send;
  }

 private:
  std::mutex mutex_;
  std::map<MPI_Request, Send> sends_;
  std::atomic<std::size_t> count_ = 0;
};

// Never destroyed, since an exit handler may make calls.
BufferedSends& buffered_sends() {
  static auto* const only = new BufferedSends;
  return *only;
}

int start_one(MPI_Request* request) {
  const auto it = request == nullptr ? std::nullopt : buffered_sends().find(*request);
  const int code =
      it ? GRIDCAST_HOST(Bsend)(it->data, it->count, it->type, it->to, it->tag, it->comm)
         : MPI_SUCCESS;
  return code == MPI_SUCCESS ? GRIDCAST_HOST(Start)(request) : code;
}
#else
int start_one(MPI_Request* request) {
  const StartingRequest starting;
  return starting.note(GRIDCAST_HOST(Start)(request), request);
}
#endif

}  // namespace

void mend_sends() {
  const bool is_4 = is_open_mpi_4_over_provider();
  if (!is_4 && !host_version().starts_with("Open MPI v5.")) return;
  auto* const table = static_cast<void**>(host_symbol("mca_pml"));
  require(table != nullptr, "this Open MPI was built to hide `mca_pml`, which --mpi needs");
  Sends& sends = *reinterpret_cast<Sends*>(table + (is_4 ? 9 : 10));
  hosts_own = sends;
  sends.make_request = make_request;
  sends.send = send;
  int level = 0;
  GRIDCAST_HOST(Query_thread)(&level);
  if (level != MPI_THREAD_MULTIPLE) return;
  hosts_start_of_requests = table[is_4 ? 14 : 15];
  sends.start = start;
}

int start_request(MPI_Request* request) {
  await_other_threads();
  return start_one(request);
}

int start_requests(int count, MPI_Request* requests) {
  await_other_threads();
  if (!is_meant_for_provider() || count <= 0 || requests == nullptr)
    return GRIDCAST_HOST(Startall)(count, requests);
  int code = MPI_SUCCESS;
  for (int at = 0; at < count && code == MPI_SUCCESS; ++at) code = start_one(&requests[at]);
  return code;
}

}  // namespace gridcast::mpi

#ifdef OPEN_MPI
using namespace gridcast::mpi;

GRIDCAST_ENTRY(Bsend_init)
(const void* data, int count, MPI_Datatype type, int to, int tag, MPI_Comm comm,
 MPI_Request* request) try {
  const MendedCall mended;
  int code = GRIDCAST_HOST(Bsend_init)(data, count, type, to, tag, comm, request);
  if (code != MPI_SUCCESS || !is_meant_for_provider()) return code;
  const BufferedSends::Send send{data, count, type, to, tag, comm, *request};
  code = GRIDCAST_HOST(Bsend_init)(data, count, type, MPI_PROC_NULL, tag, comm, request);
  if (code == MPI_SUCCESS) buffered_sends().add(*request, send);
  return code;
} catch (const std::exception&) {
  return raise_current_exception(comm);
}

GRIDCAST_ENTRY(Request_free)(MPI_Request* request) {
  if (request != nullptr) {
    if (auto send = buffered_sends().find(*request, /*forgets=*/true))
      GRIDCAST_HOST(Request_free)(&send->keeper);
  }
  return GRIDCAST_HOST(Request_free)(request);
}
#endif
