// Mends the flaw of launcher_exchange.hpp where the drop-in has had to send through the host.
//
// In MPI_Finalize, MPICH closes its endpoints in UCX, waits in the launcher's barrier, and destroys
// its workers. A peer that closes its own later needs an answer meanwhile. So a thread of ours
// polls the workers from the first of those steps to the last, as MPICH 4.2 does by itself.
#include "host.hpp"

#if defined(MPICH_NUMVERSION) && MPICH_NUMVERSION < 40200000

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "gridcast/gridcast.hpp"
#include "launcher_exchange.hpp"
#include "rule.hpp"

// UCX's own function. It is out of sight if UCX came with a library that was opened with
// RTLD_LOCAL.
#define GRIDCAST_UCX(function)                                                            \
  [] {                                                                                    \
    static auto* const next = reinterpret_cast<decltype(&(function))>(in_ucx(#function)); \
    return next;                                                                          \
  }()

// As in UCX's headers, which the build does not need. A status is a signed byte, and 0 is success.
extern "C" {
GRIDCAST_API signed char ucp_worker_create(void* context, const void* parameters, void** worker);
GRIDCAST_API unsigned ucp_worker_progress(void* worker);
GRIDCAST_API void ucp_worker_destroy(void* worker);
GRIDCAST_API void* ucp_disconnect_nb(void* endpoint);
int ucp_request_is_completed(void* request);
void ucp_request_release(void* request);
}

namespace gridcast::mpi {
namespace {

void* in_ucx(const char* name) {
  void* const next = dlsym(RTLD_NEXT, name);
  return next != nullptr ? next : dlsym(dlopen("libucp.so.0", RTLD_LAZY | RTLD_NOLOAD), name);
}

// The program may use UCX too.
bool is_in_host(const void* code) {
  Dl_info one{};
  Dl_info host{};
  return dladdr(code, &one) != 0 &&
         dladdr(reinterpret_cast<void*>(GRIDCAST_HOST(Finalize)), &host) != 0 &&
         one.dli_fbase == host.dli_fbase;
}

struct Answerer {
  std::vector<void*> workers;
  std::atomic<bool> is_polling = false;
  std::recursive_mutex turn;  // In UCX, while it is polling.
  std::thread thread;
};

// Never destroyed, since an exit handler may call MPI_Finalize.
Answerer& answerer() {
  static auto* const only = new Answerer;
  return *only;
}

void poll_workers() {
  const std::scoped_lock lock(answerer().turn);
  for (void* worker : answerer().workers) GRIDCAST_UCX(ucp_worker_progress)(worker);
}

void start_polling() {
  if (answerer().is_polling.exchange(true)) return;
  // The thread inherits this mask, and so takes none of the program's signals.
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  try {
    answerer().thread = std::thread([] {
      for (; answerer().is_polling; std::this_thread::sleep_for(std::chrono::microseconds(200))) {
        poll_workers();
      }
    });
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the host then goes unmended.
  }
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace
}  // namespace gridcast::mpi

using namespace gridcast::mpi;

signed char ucp_worker_create(void* context, const void* parameters, void** worker) {
  const signed char status = GRIDCAST_UCX(ucp_worker_create)(context, parameters, worker);
  if (status == 0 && is_in_host(__builtin_return_address(0))) answerer().workers.push_back(*worker);
  return status;
}

unsigned ucp_worker_progress(void* worker) {
  std::unique_lock lock(answerer().turn, std::defer_lock);
  if (answerer().is_polling) lock.lock();
  return GRIDCAST_UCX(ucp_worker_progress)(worker);
}

// It leaves the host no request, which the host would touch out of turn.
void* ucp_disconnect_nb(void* endpoint) {
  const bool may_have_sent = !should_exchange_through_launcher() || !rule().split_node().empty();
  if (!is_in_host(__builtin_return_address(0)) || !may_have_sent) {
    return GRIDCAST_UCX(ucp_disconnect_nb)(endpoint);
  }
  const std::scoped_lock lock(answerer().turn);
  start_polling();
  void* const request = GRIDCAST_UCX(ucp_disconnect_nb)(endpoint);
  if (reinterpret_cast<std::intptr_t>(request) <= 0) return request;  // A status.
  while (GRIDCAST_UCX(ucp_request_is_completed)(request) == 0) poll_workers();
  GRIDCAST_UCX(ucp_request_release)(request);
  return nullptr;
}

void ucp_worker_destroy(void* worker) {
  if (is_in_host(__builtin_return_address(0))) {
    answerer().is_polling = false;
    if (answerer().thread.joinable()) answerer().thread.join();
    std::erase(answerer().workers, worker);
  }
  GRIDCAST_UCX(ucp_worker_destroy)(worker);
}

#endif
