// Two parcels along the call tree. Each node sends one up for its whole subtree, and the call root
// sends one answer down to all.
#pragma once

#include <deque>
#include <functional>

#include "base/invariant.hpp"
#include "engine/parcel.hpp"
#include "engine/waves.hpp"

namespace gridcast::engine {

class RoundTrip {
 public:
  // Is asked once, with the children's parcels, for this node's. The call root's is the answer.
  using Summarize = std::function<base::Bytes(const std::deque<Parcel>& from_children)>;

  RoundTrip(const Waves& waves, Summarize summarize);

  static bool wants(const fabric::Packet& packet);
  void on_packet(fabric::Packet&& packet);
  // Returns whether more could be done at once. It must go on until a commit, since a child may
  // still ask for a lost packet.
  bool advance();
  // Null until this node holds it, and has passed it on.
  const Parcel* answer() const { return down_ && down_->done() ? &*down_ : nullptr; }

 private:
  void send_summary();

  const Waves& waves_;
  Summarize summarize_;
  std::deque<Parcel> from_children_;
  bool has_sent_summary_ = false;
  bool is_at_rest_ =
      false;  // Until a packet comes. A long call would otherwise look for each of its own.
  std::optional<Parcel> up_;
  std::optional<Parcel> down_;
};

template <class T>
T unwrap(const Parcel& parcel) {
  std::optional<T> contents = base::decode<T>(parcel.bytes());
  GRIDCAST_ASSERT(contents);
  return std::move(*contents);
}

}  // namespace gridcast::engine
