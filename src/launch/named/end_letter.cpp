#include "launch/named/end_letter.hpp"

#include <iostream>
#include <thread>

#include "base/printable.hpp"
#include "launch/cluster/channel.hpp"
#include "launch/cluster/hosts.hpp"
#include "launch/host/host_facts.hpp"
#include "launch/named/own_command.hpp"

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
  start_own_command("messenger", base::to_printable(letter));
}

}  // namespace gridcast::launch
