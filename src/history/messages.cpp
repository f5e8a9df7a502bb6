#include "history/messages.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace gridcast::history {
namespace {

constexpr std::uint64_t kNumbersInAnEra = 1'000'000'000'000;

bool is_one_of(std::string_view word, std::initializer_list<std::string_view> words) {
  return std::ranges::find(words, word) != words.end();
}

}  // namespace

// A message belongs to the span between two changes of members, or to an era.
std::uint64_t MessageHistory::Holder::span_of(std::string_view communicator) const {
  const auto found = since.find(communicator);
  return era.value_or(found == since.end() ? 0 : found->second);
}

bool MessageHistory::Transfer::fits(const Transfer& send) const {
  return send.peer == rank && send.communicator == communicator &&
         peer.value_or(send.rank) == send.rank && ((send.tag ^ tag) & ~ignored) == 0;
}

MessageHistory::Holder& MessageHistory::holder(const HistoryLine& line) {
  return holders_[{static_cast<int>(line.number("rank")), std::string(line.word("life"))}];
}

void MessageHistory::read(const HistoryLine& line) {
  if (!line.find("rank") || !line.find("life")) return;
  if (line.kind() == "send" || line.kind() == "receive") return began(line);
  if (line.kind() == "settled") return settled(line);
  follow(line);
}

void MessageHistory::follow(const HistoryLine& line) {
  const std::string_view kind = line.kind();
  if (kind == "opened") {
    holder(line).since[std::string(line.word("comm"))] = line.number("next");
  } else if (kind == "returned" && line.word("error") == "membership_changed") {
    holder(line).since[std::string(line.word("comm"))] = line.number("seq") + 1;
  } else if (kind == "parted") {
    holder(line).parted.emplace(line.word("comm"));
  } else if (kind == "ended") {
    holder(line).has_ended = true;
  } else if (is_one_of(kind, {"saved", "restored", "computed"}) && line.word("error") == "none") {
    Holder& own = holder(line);
    if (kind == "saved" && own.era && !line.find("afresh") && own.checkpoint != line.number("step"))
      own.saved_after.emplace(*own.era, own.checkpoint);
    own.era = line.number("seq") / kNumbersInAnEra;
    if (kind != "computed") own.checkpoint = line.number("step");
  }
}

void MessageHistory::began(const HistoryLine& line) {
  const Holder& own = holder(line);
  const bool is_send = line.kind() == "send";
  Transfer transfer{.is_send = is_send,
                    .id = std::string(line.word("id")),
                    .holder = &own,
                    .communicator = std::string(line.word("comm")),
                    .rank = static_cast<int>(line.number("rank")),
                    .tag = line.number("tag"),
                    .ignored = line.find("ignored") ? line.number("ignored") : 0,
                    .bytes = line.number(is_send ? "bytes" : "room"),
                    .span = own.span_of(line.word("comm")),
                    .checkpoint = own.checkpoint};
  if (is_send || line.find("from"))
    transfer.peer = static_cast<int>(line.number(is_send ? "to" : "from"));
  if (!places_.emplace(transfer.id, transfers_.size()).second)
    throw std::invalid_argument("its id was used before");
  transfers_.push_back(std::move(transfer));
}

void MessageHistory::settled(const HistoryLine& line) {
  const auto place = places_.find(std::string(line.word("id")));
  if (place == places_.end()) throw std::invalid_argument("it was never begun");
  Transfer& transfer = transfers_[place->second];
  transfer.error = line.word("error");
  if (transfer.error == "none" &&
      transfer.holder->span_of(transfer.communicator) != transfer.span) {
    breaches_.push_back({Promise::messages,
                         fmt::format("message {} on world rank {} succeeded after its life's end",
                                     transfer.id, transfer.rank)});
  }
  if (transfer.is_send) return;
  transfer.checkpoint = transfer.holder->checkpoint;
  if (const auto message = line.find("message")) {
    transfer.message = *message;
    transfer.from_tag_and_bytes = {line.number("from"), line.number("tag"), line.number("bytes")};
  }
  const std::string_view output = line.word("output");
  const bool may_be_zeroed = !is_one_of(transfer.error, {"refused", "cancelled"});
  if (transfer.error == "none" ? output == "exact"
                               : output == "untouched" || (output == "zeroed" && may_be_zeroed)) {
    return;
  }
  breaches_.push_back(
      {Promise::messages, fmt::format("receive {} on world rank {} gave {}, and its buffer was {}",
                                      transfer.id, transfer.rank, transfer.error, output)});
}

// The checks that need both ends' lines.
class MessageHistory::Judge {
 public:
  explicit Judge(const MessageHistory& history) : history_(history) {
    for (const Transfer& one : history.transfers_) {
      if (one.is_send) sends_[{one.communicator, one.peer.value(), one.span}].push_back(&one);
      if (!one.is_send) receives_[{one.communicator, one.rank, one.span}].push_back(&one);
      if (!one.message.empty() && !takers_.emplace(one.message, &one).second)
        breach(one, "took a message that another has taken");
    }
    for (const Transfer& one : history.transfers_) check(one);
  }

  std::vector<Breach> breaches;

 private:
  using Destination = std::tuple<std::string, int, std::uint64_t>;

  void breach(const Transfer& one, std::string_view what) {
    breaches.push_back({Promise::messages, fmt::format("{} {} on {}, world rank {}: it {}",
                                                       one.is_send ? "send" : "receive", one.id,
                                                       one.communicator, one.rank, what)});
  }

  void check(const Transfer& one) {
    if (one.error.empty() && one.holder->has_ended) breach(one, "never had an outcome");
    if (!one.message.empty()) check_match(one);
    if (one.error == "mismatch") check_mismatch(one);
    if (one.error == "refused" && one.message.empty()) breach(one, "was refused for no reason");
    if (one.error == "none" && !one.is_send && one.message.empty()) breach(one, "took nothing");
    if (one.is_send && one.error == "none" && !takers_.contains(one.id) &&
        one.holder->saved_after.contains({one.span, one.checkpoint})) {
      breach(one, "was never received, and yet a later save succeeded");
    }
  }

  void check_match(const Transfer& receive) {
    const auto place = history_.places_.find(receive.message);
    if (place == history_.places_.end() || !history_.transfers_[place->second].is_send)
      return breach(receive, "took a message that nobody sent");
    const Transfer& send = history_.transfers_[place->second];
    const auto truth = std::tuple(static_cast<std::uint64_t>(send.rank), send.tag, send.bytes);
    if (!receive.fits(send)) breach(receive, "took a message that does not fit it");
    if (receive.from_tag_and_bytes != truth) breach(receive, "gave another sender, tag or size");
    if ((receive.error == "refused") != (send.bytes > receive.bytes))
      breach(receive, "misjudged whether its message was too long");
    if (send.span != receive.span) return breach(receive, "crossed a change of members");
    if (send.checkpoint != receive.checkpoint) breach(receive, "crossed a save");
    for (const Transfer* earlier : sends_[{send.communicator, receive.rank, send.span}]) {
      if (earlier >= &send) break;
      if (earlier->holder == send.holder && was_left_for(receive, *earlier))
        return breach(receive, "passed over the earlier message " + earlier->id);
    }
    for (const Transfer* earlier : receives_[{send.communicator, receive.rank, send.span}]) {
      if (earlier >= &receive) break;
      if (earlier->error == "mismatch" && earlier->fits(send))
        return breach(receive, "took what was due to the earlier receive " + earlier->id);
    }
  }

  // Whether the message was there to be had. An earlier receive that failed may have matched it.
  bool was_left_for(const Transfer& receive, const Transfer& send) {
    if (!receive.fits(send)) return false;
    if (const auto taker = takers_.find(send.id); taker != takers_.end())
      return taker->second > &receive;
    const auto may_have_it = [&](const Transfer* other) {
      return other < &receive && other->message.empty() && other->fits(send) &&
             !is_one_of(other->error, {"cancelled", "mismatch"});
    };
    return send.error == "none" &&
           std::ranges::none_of(receives_[{send.communicator, receive.rank, send.span}],
                                may_have_it);
  }

  void check_mismatch(const Transfer& one) {
    if (one.is_send && takers_.contains(one.id)) breach(one, "gave mismatch, but was received");
    for (const auto& [name, other] : history_.holders_) {
      const bool is_peer = one.peer ? name.first == one.peer : name.first != one.rank;
      if (is_peer && other.has_ended && other.since.contains(one.communicator) &&
          other.span_of(one.communicator) == one.span && !other.parted.contains(one.communicator)) {
        return breach(one, fmt::format("gave mismatch, though rank {} never left", name.first));
      }
    }
    if (one.is_send) return;
    for (const Transfer* send : sends_[{one.communicator, one.rank, one.span}]) {
      if (was_left_for(one, *send)) return breach(one, "gave mismatch in place of " + send->id);
    }
  }

  const MessageHistory& history_;
  std::map<Destination, Transfers> sends_;
  std::map<Destination, Transfers> receives_;
  std::unordered_map<std::string, const Transfer*> takers_;  // By the message's id.
};

std::vector<Breach> MessageHistory::breaches() const {
  std::vector<Breach> all = breaches_;
  std::ranges::move(Judge(*this).breaches, std::back_inserter(all));
  return all;
}

void MessageHistory::count_outcomes(std::map<std::string, std::size_t>& by_error) const {
  for (const Transfer& one : transfers_) {
    if (!one.error.empty()) ++by_error[(one.is_send ? "of_sends." : "of_receives.") + one.error];
  }
}

}  // namespace gridcast::history
