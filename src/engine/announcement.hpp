// Tells listeners of a call that they are to hear (listening.hpp). It goes as a parcel, from each
// one's parent in the call's trees, as soon as that has begun its attempt.
#pragma once

#include "engine/parcel.hpp"
#include "engine/waves.hpp"

namespace gridcast::engine {

class Announcement {
 public:
  // To the view's listeners.
  Announcement(const Waves& waves, const CollectiveArgs& call);
  // On a listener, from its parent.
  Announcement(NodeContext& context, const fabric::Label& label, const Route& parent);

  static bool wants(const fabric::Packet& packet);
  void on_packet(fabric::Packet&& packet) { parcel_.on_packet(std::move(packet)); }
  // Returns whether more could be done at once.
  bool run() { return parcel_.run(); }
  // As much of it as a plan and a result's layout follow from. Nothing until all has come.
  std::optional<CollectiveArgs> call() const;

 private:
  Parcel parcel_;
};

}  // namespace gridcast::engine
