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
constexpr Duration kLongestAbsence = 30s;  // Of the sender's folder.

// None if it shows no record, as when it is unmounted or has been emptied.
storage::Stamp newest_in(const std::string& folder) try {
  return storage::CheckpointFolder(folder).examine().newest_run_record;
} catch (const std::runtime_error&) {
  return {};
}

void call_once(EndLetter& letter) {
  const config::Key key(std::as_bytes(std::span(letter.secret)));
  asio::io_context io;
  std::map<std::string, std::shared_ptr<LauncherChannel>> calls;
  for (const auto& [host, port] : letter.ports) {
    const std::optional<std::string> address = look_up_address(host);
    if (!address) continue;
    const auto source = [message = std::optional(HostGossip::news_of_end(letter.disk))]() mutable {
      return std::exchange(message, std::nullopt);
    };
    auto& call = calls[host] = std::make_shared<LauncherChannel>(asio::ip::tcp::socket(io), key);
    call->call(
        {asio::ip::make_address(*address), port}, [](auto) {}, source);
    call->finish();
  }
  io.run_for(kRound);
  for (const auto& [host, call] : calls) letter.note_call(host, call->proven() && !call->open());
}

}  // namespace

void deliver(EndLetter letter) {
  const Time latest = Time::clock::now() + kLongestErrand;
  for (Time seen_at = Time::clock::now(); Time::clock::now() < latest;) {
    const storage::Stamp newest = newest_in(letter.folder);
    if (newest == letter.disk.listing.newest_run_record) {
      seen_at = Time::clock::now();
      call_once(letter);
    } else if (newest != storage::Stamp() || Time::clock::now() > seen_at + kLongestAbsence) {
      return;
    }
    if (letter.ports.empty()) return;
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
