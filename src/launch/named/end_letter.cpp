#include "launch/named/end_letter.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <unistd.h>

#include <iostream>
#include <thread>

#include "base/printable.hpp"
#include "launch/cluster/channel.hpp"
#include "launch/cluster/hosts.hpp"
#include "launch/host/host_facts.hpp"
#include "os/write_all.hpp"

namespace gridcast::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestErrand = 24h;
constexpr Duration kRound = 2s;

bool is_still_true(const EndLetter& letter) try {
  return storage::CheckpointFolder(letter.folder).examine().newest_run_record ==
         letter.disk.listing.newest_run_record;
} catch (const std::runtime_error&) {
  return false;
}

// Gives the hosts that have still not had it.
std::vector<std::string> call_once(const EndLetter& letter, std::vector<std::string> hosts) {
  const config::Key key(std::as_bytes(std::span(letter.secret)));
  asio::io_context io;
  std::map<std::string, std::shared_ptr<LauncherChannel>> calls;
  for (const std::string& host : hosts) {
    const std::optional<std::string> address = look_up_address(host);
    if (!address) continue;
    const auto source = [message = std::optional(HostGossip::news_of_end(letter.disk))]() mutable {
      return std::exchange(message, std::nullopt);
    };
    auto& call = calls[host] = std::make_shared<LauncherChannel>(asio::ip::tcp::socket(io), key);
    call->call(
        {asio::ip::make_address(*address), letter.ports.at(host)}, [](auto) {}, source);
    call->finish();
  }
  io.run_for(kRound);
  for (const auto& [host, call] : calls) {
    if (call->proven() && !call->open()) std::erase(hosts, host);
  }
  return hosts;
}

}  // namespace

void deliver(const EndLetter& letter) {
  std::vector<std::string> hosts;
  hosts.reserve(letter.ports.size());
  for (const auto& [host, port] : letter.ports) hosts.push_back(host);
  const Time latest = Time::clock::now() + kLongestErrand;
  while (Time::clock::now() < latest && is_still_true(letter)) {
    hosts = call_once(letter, std::move(hosts));
    if (hosts.empty()) return;
    std::this_thread::sleep_for(kRound);
  }
}

void deliver_letter_in_standard_input() {
  std::string text;
  std::getline(std::cin, text, '\0');
  const auto letter = base::from_printable<EndLetter>(text);
  if (!letter) throw std::invalid_argument("only `gridcast resume` starts a messenger");
  deliver(*letter);
}

// If any of this fails, the run has still ended well.
void send_messenger_with(const EndLetter& letter) {
  const os::Descriptor input(::memfd_create("letter", MFD_CLOEXEC));
  if (os::write_all(input.get(), base::to_printable(letter)) != 0) return;
  ::lseek(input.get(), 0, SEEK_SET);
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, input.get(), STDIN_FILENO);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO})
    ::posix_spawn_file_actions_addopen(&files, output, "/dev/null", O_WRONLY, 0);
  ::posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  ::posix_spawn_file_actions_addchdir_np(&files, "/");
  posix_spawnattr_t how;
  ::posix_spawnattr_init(&how);
  ::posix_spawnattr_setflags(&how, POSIX_SPAWN_SETSID);
  std::string name = "gridcast";
  std::string command = "messenger";
  const std::array<char*, 3> words{name.data(), command.data(), nullptr};
  ::posix_spawn(nullptr, "/proc/self/exe", &files, &how, words.data(), environ);
  ::posix_spawnattr_destroy(&how);
  ::posix_spawn_file_actions_destroy(&files);
}

}  // namespace gridcast::launch
