#include "client/matcher.hpp"

#include <algorithm>
#include <utility>

namespace gridcast::client {

PendingMessage* Matcher::take_receive(Rank from, Tag tag) {
  const auto fits = [tag](const PendingMessage* receive) { return receive->tags.has(tag); };
  Receives* list = &senders_[from].receives;
  auto first = std::ranges::find_if(*list, fits);
  const auto wildcard = std::ranges::find_if(wildcards_, fits);
  if (wildcard != wildcards_.end() &&
      (first == list->end() || (*wildcard)->number < (*first)->number)) {
    list = &wildcards_;
    first = wildcard;
  }
  if (first == list->end()) return nullptr;
  PendingMessage* const receive = *first;
  list->erase(first);
  return receive;
}

void Matcher::keep(engine::Envelope&& message) {
  Sender& sender = senders_[message.from];
  sender.messages.push_back(kept_.insert(kept_.end(), std::move(message)));
}

Matcher::Kept::iterator Matcher::first_for(const PendingMessage& receive) {
  const auto fits = [&](const engine::Envelope& message) { return receive.tags.has(message.tag); };
  if (receive.peer == any_rank || kept_.empty()) return std::ranges::find_if(kept_, fits);
  const auto& messages = senders_[receive.peer].messages;
  const auto found = std::ranges::find_if(messages, [&](Kept::iterator it) { return fits(*it); });
  return found == messages.end() ? kept_.end() : *found;
}

engine::Envelope* Matcher::find_message(const PendingMessage& receive) {
  const auto found = first_for(receive);
  return found == kept_.end() ? nullptr : &*found;
}

std::optional<engine::Envelope> Matcher::take_message(const PendingMessage& receive) {
  const auto found = first_for(receive);
  if (found == kept_.end()) return std::nullopt;
  auto& messages = senders_.at(found->from).messages;
  messages.erase(std::ranges::find(messages, found));
  engine::Envelope message = std::move(*found);
  kept_.erase(found);
  return message;
}

void Matcher::open(PendingMessage& receive) { receives_from(receive.peer).push_back(&receive); }

void Matcher::close(const PendingMessage& receive) {
  Receives& list = receives_from(receive.peer);
  list.erase(std::ranges::lower_bound(list, receive.number, {}, &PendingMessage::number));
}

std::deque<PendingMessage*> Matcher::take_receives_from(Rank from) {
  return std::exchange(receives_from(from), {});
}

std::vector<PendingMessage*> Matcher::take_all_receives() {
  std::vector<PendingMessage*> all(wildcards_.begin(), wildcards_.end());
  wildcards_.clear();
  for (auto& [rank, sender] : senders_) {
    all.insert(all.end(), sender.receives.begin(), sender.receives.end());
    sender.receives.clear();
  }
  return all;
}

std::list<engine::Envelope> Matcher::take_all_messages() {
  for (auto& [rank, sender] : senders_) sender.messages.clear();
  return std::exchange(kept_, {});
}

}  // namespace gridcast::client
