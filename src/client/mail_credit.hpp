// Bounds the short messages that a receiver has to hold. Each pair of processes has its own credit,
// for all communicators, and a message that finds too little is sent as a long one is.
//
// A sender names its *account* in each message, and the receiver in each return. A new process at
// either end means a new account with all its credit, so what returns to an old one is ignored.
#pragma once

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "engine/envelope.hpp"

namespace gridcast::client {

class MailCredit {
 public:
  // For all of a rank's accounts. `account` must differ from those that its predecessors had.
  void begin(int world_size, std::uint64_t account) {
    constexpr std::size_t kOfPair = 64 << 10;
    constexpr std::size_t kOfAllPairs = 64 << 20;
    whole_ = std::min(kOfPair, kOfAllPairs / static_cast<std::size_t>(std::max(world_size, 1)));
    first_account_ = account;
    spent_.clear();
  }
  void renew(Rank to, std::uint64_t account) { spent_[to] = {account, 0}; }

  // Gives the account, if the message may go whole.
  std::optional<std::uint64_t> spend(Rank to, std::size_t size) {
    if (!is_short(size)) return std::nullopt;
    Account& spent = spent_.try_emplace(to, Account{first_account_, 0}).first->second;
    if (spent.bytes + cost_of(size) > whole_) return std::nullopt;
    spent.bytes += cost_of(size);
    return spent.name;
  }
  // Whether it is short, and too little is left for it.
  bool lacks(Rank to, std::size_t size) const {
    const auto spent = spent_.find(to);
    return is_short(size) && spent != spent_.end() && spent->second.bytes + cost_of(size) > whole_;
  }
  void take_back(const engine::Envelope& credit) {
    const auto spent = spent_.find(credit.from);
    if (spent != spent_.end() && spent->second.name == credit.freed_account)
      spent->second.bytes -= std::min(spent->second.bytes, credit.freed);
  }

  // A short message was received or dropped. Returns whether its sender may be running out, so
  // that repay() cannot wait for a message that goes there anyway.
  bool free(const engine::Envelope& message) {
    Account& owed = owed_[message.from];
    if (message.account < owed.name) return false;
    if (std::exchange(owed.name, message.account) != message.account) owed.bytes = 0;
    owed.bytes += cost_of(message.size);
    return owed.bytes >= whole_ / 2;
  }
  void repay(engine::Envelope& by) {
    const auto owed = owed_.find(by.to);
    if (owed == owed_.end()) return;
    by.freed = std::exchange(owed->second.bytes, 0);
    by.freed_account = owed->second.name;
  }

 private:
  struct Account {
    std::uint64_t name = 0;
    std::size_t bytes = 0;
  };

  // With what the receiver needs in order to keep it.
  static std::size_t cost_of(std::size_t size) { return size + 160; }
  bool is_short(std::size_t size) const { return cost_of(size) <= whole_ / 2; }

  std::size_t whole_ = 0;
  std::uint64_t first_account_ = 0;
  std::unordered_map<Rank, Account> spent_;
  std::unordered_map<Rank, Account> owed_;
};

}  // namespace gridcast::client
