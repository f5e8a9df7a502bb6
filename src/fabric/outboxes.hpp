// What waits to leave a node, in one queue for each link.
//
// The item that has waited longest goes first, whatever its link. One that is refused holds up only
// the links that its sender names: all four where they share a port, and otherwise just its own.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/fifo.hpp"
#include "grid/shape.hpp"

namespace gridcast::fabric {

using LinkSet = unsigned;  // A bit for each Direction.
inline constexpr LinkSet kNoLinks = 0;
inline constexpr LinkSet kAllLinks = (1U << kDirections.size()) - 1;
constexpr LinkSet only(Direction link) { return 1U << index(link); }

template <class Item>
class Outboxes {
 public:
  bool empty() const { return occupied_ == kNoLinks; }

  void push(Direction link, Item&& item) {
    queues_[index(link)].emplace_back(next_ticket_++, std::move(item));
    occupied_ |= only(link);
  }

  // In place of push(), where the lowest rank is to go first. Equals keep their order.
  void push_ranked(Direction link, std::uint64_t rank, Item&& item) {
    insert(link, rank, std::move(item), [&](const Entry& other) { return other.ticket > rank; });
  }
  // Or where it passes the link's last items, for as long as passes(other) holds.
  template <class Passes>
  void push_ahead(Direction link, Item&& item, Passes passes) {
    insert(link, next_ticket_++, std::move(item),
           [&](const Entry& other) { return passes(other.item); });
  }

  // Offers each item of `links` for which is_due(item) holds to send(link, item). That either takes
  // the item and returns kNoLinks, or leaves it and returns the links that must wait, its own among
  // them. Neither may push. Returns whether nothing was refused.
  template <class IsDue, class Send>
  bool offer(LinkSet links, IsDue is_due, Send send) {
    LinkSet waiting = kNoLinks;
    while (const Place next = oldest(occupied_ & links & ~waiting, is_due)) {
      const LinkSet refused = send(kDirections[next.link], next.entry->item);
      if (refused == kNoLinks) remove(next);
      waiting |= refused;
    }
    return waiting == kNoLinks;
  }
  template <class Send>
  bool offer(Send send) {
    return offer(
        kAllLinks, [](const Item& /*item*/) { return true; }, send);
  }

  void clear() {
    for (base::Fifo<Entry>& queue : queues_) queue.clear();
    occupied_ = kNoLinks;
  }

  void list_working_set(base::WorkingSet& set) const {
    for (const base::Fifo<Entry>& queue : queues_) queue.list_working_set(set);
  }

 private:
  struct Entry {
    Entry(std::uint64_t ticket, Item&& item) : ticket(ticket), item(std::move(item)) {}

    std::uint64_t ticket;
    Item item;
  };
  struct Place {
    std::size_t link = 0;
    Entry* entry = nullptr;

    explicit operator bool() const { return entry != nullptr; }
  };

  template <class Passes>
  void insert(Direction link, std::uint64_t ticket, Item&& item, Passes passes) {
    base::Fifo<Entry>& queue = queues_[index(link)];
    std::size_t place = queue.size();
    while (place > 0 && passes(queue[place - 1])) --place;
    queue.emplace_back(ticket, std::move(item));
    std::rotate(queue.begin() + place, queue.end() - 1, queue.end());
    occupied_ |= only(link);
  }

  template <class IsDue>
  Place oldest(LinkSet links, IsDue is_due) {
    Place oldest;
    for (; links != kNoLinks; links &= links - 1) {
      const auto link = static_cast<std::size_t>(std::countr_zero(links));
      for (Entry& entry : queues_[link]) {
        if (!is_due(entry.item)) continue;
        if (!oldest || entry.ticket < oldest.entry->ticket) oldest = {link, &entry};
        break;
      }
    }
    return oldest;
  }

  void remove(Place place) {
    base::Fifo<Entry>& queue = queues_[place.link];
    const auto behind = static_cast<std::size_t>(place.entry - &queue.front());
    if (queue.size() > 1) return void(behind == 0 ? queue.pop_front() : queue.take(behind));
    queue.clear();
    occupied_ &= ~only(kDirections[place.link]);
  }

  LinkSet occupied_ = kNoLinks;
  std::uint64_t next_ticket_ = 0;
  std::array<base::Fifo<Entry>, kDirections.size()> queues_;
};

}  // namespace gridcast::fabric
