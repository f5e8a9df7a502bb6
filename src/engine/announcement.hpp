// Tells listeners of a call that they are to hear (listening.hpp). It goes as a parcel, from each
// one's parent in the call's trees, as soon as that has begun its attempt.
#pragma once

#include "engine/parcel.hpp"
#include "engine/waves.hpp"

namespace gridcast::engine {

// Only as much of the call is sent as a plan and a result's layout follow from.
struct AnnouncedCall {
  CollectiveArgs call;
  std::uint32_t earlier_plans = 0;  // The common hash of those that a fence compares too.

  auto fields() {
    return std::tie(call.sequence, call.place, call.collective, call.element, call.op, call.root,
                    call.count, call.counts, call.recorded, call.deliveries, call.entrusts,
                    earlier_plans);
  }
};

class Announcement {
 public:
  // To the view's listeners.
  Announcement(const Waves& waves, const AnnouncedCall& call);
  // On a listener, from its parent.
  Announcement(NodeContext& context, const fabric::Label& label, const Route& parent);

  static bool wants(const fabric::Packet& packet);
  void on_packet(fabric::Packet&& packet) { parcel_.on_packet(std::move(packet)); }
  // Returns whether more could be done at once.
  bool run() { return parcel_.run(); }
  std::optional<AnnouncedCall> call() const;  // Nothing until all has come.

 private:
  Parcel parcel_;
};

}  // namespace gridcast::engine
