// `gridcast-pmix`: the PMIx server of one launcher's ranks. See ../pmix_lines.hpp.
#include <pmix.h>
#include <pmix_server.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <iostream>
#include <mutex>
#include <thread>

#include "base/printable.hpp"
#include "launch/mpi/pmix/caller.hpp"
#include "launch/mpi/pmix_lines.hpp"
#include "launch/mpi/rank_notes.hpp"
#include "os/write_all.hpp"

namespace gridcast::launch {
namespace {

// libpmix calls back on its own thread, and gives no context.
PmixJob job;
std::mutex fences_mutex;
std::deque<std::pair<pmix_modex_cbfunc_t, void*>> open_fences;
std::atomic<bool> checks_callers = false;  // libpmix has been seen to use our accept().

bootstrap::Mailbox launcher() { return bootstrap::Mailbox(job.folder); }
Rank rank_of(const pmix_proc_t* process) { return static_cast<Rank>(process->rank); }

void check(pmix_status_t status, const char* step) {
  if (status != PMIX_SUCCESS && status != PMIX_OPERATION_SUCCEEDED)
    throw std::runtime_error(fmt::format("cannot {}: {}", step, PMIx_Error_string(status)));
}

template <class Message>
void send(const Message& message) {
  std::ignore = os::write_all(STDIN_FILENO, base::to_printable(message) + '\n');
}

bool is_from_this_user(int connection) try {
  checks_callers = true;
  const std::optional<uid_t> user = user_who_calls(connection);
  if (user == ::geteuid()) return true;
  static std::once_flag said;  // A stranger must not fill the job's log.
  std::call_once(said, [&] {
    fmt::print(stderr, "refused a caller {}\n",
               user ? fmt::format("of user {}", *user) : "whose user the kernel does not tell");
  });
  return false;
} catch (const std::system_error& error) {
  fmt::print(stderr, "cannot {}\n", error.what());
  return false;
}

pmix_status_t enter_fence(const pmix_proc_t* members, std::size_t count,
                          const pmix_info_t* /*wishes*/, std::size_t /*wish_count*/, char* data,
                          std::size_t size, pmix_modex_cbfunc_t done, void* context) {
  if (members[0].rank != PMIX_RANK_WILDCARD && std::cmp_not_equal(count, job.size))
    return PMIX_ERR_NOT_SUPPORTED;
  const std::lock_guard lock(fences_mutex);
  open_fences.emplace_back(done, context);
  send(std::string(data, data + size));
  return PMIX_SUCCESS;
}

void end_fence(std::string data) {
  std::unique_lock lock(fences_mutex);
  const auto [done, context] = open_fences.front();
  open_fences.pop_front();
  lock.unlock();
  auto* const kept = new std::string(std::move(data));
  const auto release = [](void* it) { delete static_cast<std::string*>(it); };
  done(PMIX_SUCCESS, kept->empty() ? nullptr : kept->data(), kept->size(), context, release, kept);
}

// Open MPI 5 sends its messages for the user this way.
void print(const pmix_proc_t* process, const pmix_info_t* entries, std::size_t count,
           const pmix_info_t* /*wishes*/, std::size_t /*wish_count*/, pmix_op_cbfunc_t done,
           void* context) {
  for (const pmix_info_t& entry : std::span(entries, count)) {
    if (entry.value.type == PMIX_STRING)
      std::fprintf(stderr, "rank %d says:\n%s\n", rank_of(process), entry.value.data.string);
  }
  // libpmix holds a lock until this returns, and `done` takes the same.
  if (done != nullptr) std::thread(done, PMIX_SUCCESS, context).detach();
}

pmix_server_module_t callbacks() {
  pmix_server_module_t module{};
  module.fence_nb = enter_fence;
  module.log = print;
  module.client_connected = [](const pmix_proc_t* process, void*, pmix_op_cbfunc_t, void*) {
    if (!checks_callers) {
      launcher().order_stop({2, "this libpmix takes calls in a way that cannot be checked"});
      return PMIX_ERR_NOT_SUPPORTED;
    }
    note_mpi_stage(launcher(), rank_of(process), MpiStage::initialized);
    return PMIX_OPERATION_SUCCEEDED;
  };
  module.client_finalized = [](const pmix_proc_t* process, void*, pmix_op_cbfunc_t, void*) {
    note_mpi_stage(launcher(), rank_of(process), MpiStage::finalized);
    return PMIX_OPERATION_SUCCEEDED;
  };
  module.abort = [](const pmix_proc_t* process, void*, int code, const char*, pmix_proc_t*,
                    std::size_t, pmix_op_cbfunc_t, void*) {
    note_mpi_abort(launcher(), rank_of(process), code);
    return PMIX_OPERATION_SUCCEEDED;
  };
  return module;
}

struct Facts : std::vector<pmix_info_t> {
  void add(const char* key, const void* value, pmix_data_type_t type) {
    check(PMIx_Info_load(&emplace_back(), key, value, type), key);
  }
  void add(const char* key, std::uint32_t number) { add(key, &number, PMIX_UINT32); }
  void add(const char* key, const std::string& text) { add(key, text.c_str(), PMIX_STRING); }
};

// Ranks need to know only which others are on their machine, so the rest are said to share one.
void add_places(Facts& facts, const std::string& host) {
  std::vector<Rank> others;
  for (Rank rank = 0; rank < job.size; ++rank) {
    if (!std::ranges::binary_search(job.ranks, rank)) others.push_back(rank);
  }
  const std::string here = fmt::to_string(fmt::join(job.ranks, ","));
  const std::string hosts = others.empty() ? host : host + ",another-machine";
  const std::string ranks =
      others.empty() ? here : fmt::format("{};{}", here, fmt::join(others, ","));
  char* map = nullptr;
  check(PMIx_generate_regex(hosts.c_str(), &map), "list the machines");
  facts.add(PMIX_NODE_MAP, map, PMIX_REGEX);
  check(PMIx_generate_ppn(ranks.c_str(), &map), "list the ranks");
  facts.add(PMIX_PROC_MAP, map, PMIX_REGEX);
  facts.add(PMIX_NUM_NODES, others.empty() ? 1 : 2);
  facts.add(PMIX_LOCAL_PEERS, here);
  facts.add(PMIX_LOCAL_SIZE, job.ranks.size());
  facts.add(PMIX_NODE_SIZE, job.ranks.size());
}

PmixVariables start() {
  static pmix_server_module_t module = callbacks();
  std::array<char, 256> name{};
  ::gethostname(name.data(), name.size() - 1);
  const std::string host = name.data();
  Facts own;
  own.add(PMIX_SERVER_TMPDIR, job.folder);
  own.add(PMIX_SYSTEM_TMPDIR, job.folder);
  own.add(PMIX_HOSTNAME, host);
  check(PMIx_server_init(&module, own.data(), own.size()), "start");

  Facts facts;
  for (const char* key : {PMIX_UNIV_SIZE, PMIX_JOB_SIZE, PMIX_MAX_PROCS, PMIX_APP_SIZE})
    facts.add(key, job.size);
  facts.add(PMIX_APPNUM, 0);
  facts.add(PMIX_TMPDIR, job.folder);
  facts.add(PMIX_NSDIR, job.folder + "/mpi");
  add_places(facts, host);
  pmix_proc_t process{};
  job.name.copy(process.nspace, PMIX_MAX_NSLEN);
  check(PMIx_server_register_nspace(process.nspace, static_cast<int>(job.ranks.size()),
                                    facts.data(), facts.size(), nullptr, nullptr),
        "register the job");

  PmixVariables variables;
  for (const Rank rank : job.ranks) {
    process.rank = rank;
    check(
        PMIx_server_register_client(&process, ::geteuid(), ::getegid(), nullptr, nullptr, nullptr),
        "register a rank");
    char** entries = nullptr;
    check(PMIx_server_setup_fork(&process, &entries), "make a rank's variables");
    for (; *entries != nullptr; ++entries) {
      const std::string entry = *entries;
      variables[rank][entry.substr(0, entry.find('='))] = entry.substr(entry.find('=') + 1);
    }
  }
  return variables;
}

void serve() {
  // A scheduler may signal all processes, and ranks that then save still need this one.
  for (const int signal : {SIGTERM, SIGUSR1, SIGUSR2}) std::signal(signal, SIG_IGN);
  std::string line;
  std::getline(std::cin, line);
  const std::optional<PmixJob> given = base::from_printable<PmixJob>(line);
  if (!given) throw std::runtime_error("only `gridcast --mpi openmpi` starts this program");
  job = *given;
  std::filesystem::create_directory(job.folder + "/mpi");
  send(start());
  while (std::getline(std::cin, line)) end_fence(base::from_printable<std::string>(line).value());
}

}  // namespace
}  // namespace gridcast::launch

// libpmix listens on loopback, and has no hook for a new connection. So this stands in for the C
// library's. After any error but EAGAIN, some release of libpmix stops listening.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int accept(int listener, sockaddr* from,
                                                     socklen_t* size) {
  const int connection = ::accept4(listener, from, size, 0);
  if (connection < 0 || gridcast::launch::is_from_this_user(connection)) return connection;
  ::close(connection);
  errno = EAGAIN;
  return -1;
}

// It ends at once, since libpmix's thread still runs.
int main() try {
  gridcast::launch::serve();
  ::_exit(0);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  ::_exit(1);
}
