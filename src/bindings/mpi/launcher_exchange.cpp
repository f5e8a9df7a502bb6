#include "launcher_exchange.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <array>
#include <cstdlib>
#include <system_error>

#include "host.hpp"

namespace gridcast::mpi {
namespace {

// Values are in hexadecimal, and every launcher takes 256 characters. The last piece ends in a dot.
constexpr std::size_t kLongestPiece = 250;

int launchers_socket() {
  const char* number = std::getenv("PMI_FD");
  return number == nullptr ? -1 : int(std::strtol(number, nullptr, 10));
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
std::string ask(const std::string& request) {
  const int socket = launchers_socket();
  const std::string line = request + '\n';
  for (std::size_t sent = 0; sent < line.size();) {
    sent += moved(::send(socket, line.data() + sent, line.size() - sent, MSG_NOSIGNAL));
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

std::string from_hexadecimal(const std::string& digits) {
  std::string text;
  for (std::size_t at = 0; at + 1 < digits.size(); at += 2) {
    text += char(std::stoi(digits.substr(at, 2), nullptr, 16));
  }
  return text;
}

}  // namespace

bool should_exchange_through_launcher() {
#if defined(MPICH_NUMVERSION) && MPICH_NUMVERSION < 40200000
  std::string build(MPI_MAX_LIBRARY_VERSION_STRING, '\0');
  int length = 0;
  PMPI_Get_library_version(build.data(), &length);
  const auto has = [&](const char* words) { return build.find(words) != std::string::npos; };
  return launchers_socket() >= 0 && has("ch4:ucx") && !has("--with-pmi") &&
         std::getenv("MPIR_CVAR_PMI_VERSION") == nullptr;
#else
  return false;
#endif
}

std::vector<std::string> launcher_allgather(const std::string& mine) {
  static int rounds = 0;
  const int round = ++rounds;
  const std::string store = field(ask("cmd=get_my_kvsname"), "kvsname");
  const auto key = [&](int rank, std::size_t at) {
    return fmt::format("kvsname={} key=gridcast-{}-{}-{}", store, round, rank, at);
  };

  std::string digits;
  for (const char letter : mine) digits += fmt::format("{:02x}", std::uint8_t(letter));
  digits += '.';
  for (std::size_t at = 0; at < digits.size(); at += kLongestPiece) {
    ask(fmt::format("cmd=put {} value={}", key(world_rank(), at),
                    digits.substr(at, kLongestPiece)));
  }
  ask("cmd=barrier_in");

  std::vector<std::string> strings;
  for (int rank = 0; rank < world_size(); ++rank) {
    for (digits.clear(); !digits.ends_with('.');) {
      digits += field(ask("cmd=get " + key(rank, digits.size())), "value");
    }
    strings.push_back(from_hexadecimal(digits));
  }
  return strings;
}

}  // namespace gridcast::mpi
