#include "launch/named/archivist.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <iostream>
#include <thread>

#include "base/printable.hpp"
#include "bootstrap/archive_notes.hpp"
#include "launch/named/own_command.hpp"

namespace gridcast::launch {
namespace {

using bootstrap::ArchiveNotes;

struct Orders {
  pid_t launcher = 0;
  std::string mailbox;
  std::map<Rank, ArchiveNotes::Round> rounds = {};

  auto fields() { return std::tie(launcher, mailbox, rounds); }
};

}  // namespace

Archivist::~Archivist() {
  for (const auto& [pid, rounds] : running_) {
    ::kill(pid, SIGKILL);
    std::thread([pid = pid] { ::waitpid(pid, nullptr, 0); }).detach();
  }
}

void Archivist::begin() const { ArchiveNotes(launcher_.mailbox).offer(); }

void Archivist::fail(const Rounds& rounds, const std::string& why) const {
  const ArchiveNotes notes(launcher_.mailbox);
  for (const auto& [process, name] : rounds) {
    if (!notes.report(process, name)) notes.leave_report(process, name, {.failure = why});
  }
}

void Archivist::tick() {
  std::erase_if(running_, [this](const auto& it) {
    int status = 0;
    if (::waitpid(it.first, &status, WNOHANG) == 0) return false;
    if (status != 0) fail(it.second, "the process that copies it has died");
    return true;
  });
  const ArchiveNotes notes(launcher_.mailbox);
  if (!notes.take_call()) return;
  Orders orders{::getpid(), launcher_.mailbox.place_of("")};
  Rounds rounds;
  for (const Rank process : launcher_.layout.ranks) {
    const std::optional<ArchiveNotes::Round> round = notes.round(process);
    const auto has_it = [&](const auto& it) {
      return it.second.contains(process) && it.second.at(process) == round.value().first;
    };
    if (!round || notes.report(process, round->first) || std::ranges::any_of(running_, has_it))
      continue;
    rounds[process] = round->first;
    orders.rounds[process] = *round;
  }
  if (rounds.empty()) return;
  const pid_t pid = start_own_command("archivist", base::to_printable(orders));
  if (pid == 0) return fail(rounds, "no process could be started to copy it");
  running_[pid] = std::move(rounds);
}

void archive_rounds_in_standard_input() {
  std::string text;
  std::getline(std::cin, text, '\0');
  const auto orders = base::from_printable<Orders>(text);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (!orders || orders->launcher != ::getppid())
    throw std::invalid_argument("only a launcher starts an archivist");
  const bootstrap::Mailbox mailbox(orders->mailbox);
  std::vector<std::jthread> threads;
  threads.reserve(orders->rounds.size());
  for (const auto& it : orders->rounds) {
    threads.emplace_back([&] {
      const auto& [name, round] = it.second;
      ArchiveNotes(mailbox).leave_report(it.first, name, storage::archive_part(round));
    });
  }
}

}  // namespace gridcast::launch
