// Bytes of the engine's own, whose length only their first sender knows, on their way through one
// node. They travel as data, so they wait for ports and credit, and are sent again if they are
// lost.
//
// The length goes on one channel and the bytes on the next. Each has an Execution, and the second
// begins once the first has told it how much to expect.
#pragma once

#include "engine/execution.hpp"

namespace gridcast::engine {

class Parcel {
 public:
  static constexpr std::uint32_t kTags = 2;  // That it uses, from Ends::first_tag on.

  struct Ends {
    std::uint32_t first_tag = 0;
    std::optional<Route> from;  // The way to its sender.
    std::vector<Route> to;
  };

  // If it comes from nobody, it holds `bytes`.
  Parcel(NodeContext& context, const fabric::Label& label, Ends ends, base::Bytes bytes = {});
  Parcel(const Parcel&) = delete;  // Its executions refer to it.
  Parcel& operator=(const Parcel&) = delete;

  bool comes_from(NodeId node) const { return ends_.from && end_of(*ends_.from) == node; }
  void on_packet(fabric::Packet&& packet);
  // Returns whether more could be done at once.
  bool run();
  // This node holds all the bytes, and has sent them on.
  bool done() const { return body_ && body_->done(); }
  // And nothing waits to be sent again.
  bool is_at_rest() const { return done() && head_->done(); }
  const base::Bytes& bytes() const { return bytes_; }

 private:
  // What it gives to packets is their own, so they may outlive the parcel.
  struct CopyingMemory final : LocalMemory {
    Payload read(Slot slot, Address address, std::size_t size) override {
      return LocalMemory::read(slot, address, size).owned();
    }
  };

  NodeId end_of(const Route& route) const;
  std::unique_ptr<Execution> carry(std::span<std::byte> bytes, std::uint32_t tag);

  NodeContext& context_;
  fabric::Label label_;
  Ends ends_;
  base::Bytes bytes_;
  std::uint64_t length_;
  CopyingMemory memory_;
  std::unique_ptr<Execution> head_;
  std::unique_ptr<Execution> body_;
  std::vector<fabric::Packet> before_length_;  // At most a window.
};

}  // namespace gridcast::engine
