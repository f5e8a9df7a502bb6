#include "launcher_exchange.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <system_error>

#include "host.hpp"
#include "over_provider.hpp"
#include "packed_strings.hpp"
#include "waiting.hpp"

namespace gridcast::mpi {
namespace {

// The launcher either hands a socket down, or names a port, to which the host has connected.
int find_launchers_socket() {
  const auto number_in = [](const char* text) { return int(std::strtol(text, nullptr, 10)); };
  if (const char* number = std::getenv("PMI_FD")) return number_in(number);
  const char* address = std::getenv("PMI_PORT");
  const char* colon = address == nullptr ? nullptr : std::strrchr(address, ':');
  if (colon == nullptr) return -1;
  for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int socket = number_in(file.path().filename().c_str());
    sockaddr_in6 peer{};  // Both families have the port in one place.
    socklen_t length = sizeof peer;
    if (::getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &length) == 0 &&
        (peer.sin6_family == AF_INET || peer.sin6_family == AF_INET6) &&
        ntohs(peer.sin6_port) == number_in(colon + 1)) {
      return socket;
    }
  }
  return -1;
}

// The program may change its environment after MPI_Init.
int launchers_socket() {
  static const int socket = find_launchers_socket();
  return socket;
}

std::string field(const std::string& reply, const std::string& name) {
  const std::size_t at = reply.find(' ' + name + '=');
  if (at == std::string::npos) return "";
  const std::size_t start = at + name.size() + 2;
  return reply.substr(start, reply.find_first_of(" \n", start) - start);
}

// Returns what it moved, which is 0 if a signal came first.
std::size_t moved(ssize_t result) {
  if (result < 0 && errno == EINTR) return 0;
  if (result > 0) return result;
  throw std::system_error(result == 0 ? EPIPE : errno, std::generic_category(), "MPI's launcher");
}

// Each request and each reply is one line, and the launcher says nothing unasked.
std::string ask(const std::string& request, bool serves_host = false) {
  const int socket = launchers_socket();
  const std::string line = request + '\n';
  for (std::size_t sent = 0; sent < line.size();) {
    sent += moved(::send(socket, line.data() + sent, line.size() - sent, MSG_NOSIGNAL));
  }
  for (pollfd answer{.fd = socket, .events = POLLIN}; serves_host; poll_host()) {
    constexpr timespec kPause{.tv_nsec = 50'000};
    if (::ppoll(&answer, 1, &kPause, nullptr) > 0) break;
  }
  std::string reply;
  while (!reply.ends_with('\n')) {
    std::array<char, 1024> some{};
    reply.append(some.data(), moved(::recv(socket, some.data(), some.size(), 0)));
  }
  if (const std::string code = field(reply, "rc"); !code.empty() && code != "0") {
    throw std::runtime_error("MPI's launcher answered " + reply);
  }
  return reply;
}

// The launcher's store, in which a word of any length is a row of pieces. The last ends in a dot.
class Store {
 public:
  void put(const std::string& name, std::string word) const {
    word += '.';
    for (std::size_t at = 0; at < word.size(); at += longest_piece_)
      ask(fmt::format("cmd=put {} value={}", key(name, at), word.substr(at, longest_piece_)));
  }

  // Only after a barrier that followed the put().
  std::string get(const std::string& name) const {
    std::string word;
    while (!word.ends_with('.')) word += field(ask("cmd=get " + key(name, word.size())), "value");
    word.pop_back();
    return word;
  }

 private:
  std::string key(const std::string& name, std::size_t at) const {
    return fmt::format("kvsname={} key=gridcast-{}-{}", name_, name, at);
  }
  // A whole request must fit in a line of 1,024 characters.
  static std::size_t ask_for_longest_piece() {
    const long most = std::strtol(field(ask("cmd=get_maxes"), "vallen_max").c_str(), nullptr, 10);
    return std::clamp(most - 1, 250L, 640L);
  }

  std::string name_ = field(ask("cmd=get_my_kvsname"), "kvsname");
  std::size_t longest_piece_ = ask_for_longest_piece();
};

bool has_the_flaw_and_a_way_round() {
#if defined(MPICH_NUMVERSION) && MPICH_NUMVERSION < 40200000
  std::string build(MPI_MAX_LIBRARY_VERSION_STRING, '\0');
  int length = 0;
  GRIDCAST_HOST(Get_library_version)(build.data(), &length);
  const auto has = [&](const char* words) { return build.find(words) != std::string::npos; };
  const bool may_speak_another =
      MPICH_NUMVERSION >= 40100000 && std::getenv("MPIR_CVAR_PMI_VERSION") != nullptr;
  return has("ch4:ucx") && !has("--with-pmi") && !may_speak_another && launchers_socket() >= 0;
#else
  return false;
#endif
}

}  // namespace

bool should_exchange_through_launcher() {
  static const bool should = provided_rank() == nullptr && has_the_flaw_and_a_way_round();
  return should;
}

void meet_through_launcher() {
  ask("cmd=barrier_in", true);
  ask("cmd=barrier_in");
}

// Were each rank to fetch each other's, the requests would grow as the square of the job. So rank 0
// alone does, and packs them all into one word for the rest.
std::vector<std::string> launcher_allgather(const std::string& mine, bool all_want_them) {
  static const Store& store = *new Store;  // An exit handler may call MPI_Finalize.
  static int rounds = 0;
  const std::string round = std::to_string(++rounds);
  const auto name_of = [&](int rank) { return fmt::format("{}-{}", round, rank); };

  store.put(name_of(world_rank()), pack_strings({mine}));
  ask("cmd=barrier_in");
  std::vector<std::string> strings;
  for (int rank = 0; world_rank() == 0 && rank < world_size(); ++rank)
    strings.push_back(unpack_strings(store.get(name_of(rank))).at(0));
  if (!all_want_them) return strings;

  if (world_rank() == 0) store.put(round + "-all", pack_strings(strings));
  ask("cmd=barrier_in");
  return world_rank() == 0 ? strings : unpack_strings(store.get(round + "-all"));
}

}  // namespace gridcast::mpi
