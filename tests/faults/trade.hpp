// Messages among a communicator's members, which all draw alike from one number. No order in which
// the ranks run can leave one waiting, so any hang is the library's. It writes a history.
#pragma once

#include <deque>
#include <functional>
#include <gridcast/gridcast.hpp>

#include "sim/random.hpp"

namespace gridcast::faults {

// What one life of one rank brings to all its trades.
struct Trader {
  std::function<void(std::string_view kind, std::string_view fields)> write;
  std::function<void(std::chrono::nanoseconds)> sleep;
  sim::Random random;  // Seeded for this life alone, since the messages' ids come from it.
  std::size_t most_bytes = 0;
  // A newcomer may find that the others have left. A wildcard would then wait for its fellows.
  bool is_new = false;
};

class MessageTrade {
 public:
  // With `parting`, each rank then also waits in vain for lower ones, which must give the
  // communicator up as soon as they have finished. With `unreceived`, a short message is sent as it
  // begins, and nothing is received until finish().
  enum class Kind : std::uint8_t { ordinary, parting, unreceived };

  // It begins the trade. `word` is the communicator's in a history.
  MessageTrade(Trader& trader, Communicator communicator, std::string word, std::uint64_t draw,
               Kind kind = Kind::ordinary);
  MessageTrade(const MessageTrade&) = delete;

  // Gives the first failure that the trade has not asked for, or else a success.
  Outcome finish();

 private:
  // What does not block comes first.
  enum class Order : std::uint8_t { sends_block, receives_block, nothing_blocks };
  struct Planned {
    Rank from = 0;
    Rank to = 0;
    Tag tag = 0;
    std::size_t bytes = 0;
  };
  struct Errand {
    bool is_send = false;
    std::uint64_t id = 0;
    std::vector<std::byte> buffer;
    std::optional<Request> request;
    bool is_cancelled = false;
  };

  void draw_messages(sim::Random& shared);
  std::size_t draw_size(sim::Random& shared, bool is_short) const;
  void send_all(bool blocks);
  void receive_all(bool blocks);
  void send(const Planned& message, bool blocks, bool waits_for_match);
  Errand& receive(Rank from, Tags tags, std::size_t room, bool blocks);
  void wait_for_all();
  void wait_in_vain();
  void settle(Errand& errand, const Outcome& outcome);
  void dawdle();

  Trader& trader_;
  Communicator communicator_;
  std::string word_;
  Kind kind_;
  std::vector<Rank> members_;
  Tag first_tag_;
  Order order_;
  std::vector<Planned> outgoing_;
  std::vector<Planned> incoming_;
  std::deque<Errand> errands_;
  Errand* sentinel_ = nullptr;  // A receive that nothing matches, while others are put off.
  Outcome failure_;
};

}  // namespace gridcast::faults
