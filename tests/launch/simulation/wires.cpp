#include "wires.hpp"

namespace gridcast::launch::simulation {

class Wires::Socket final : public PeerConnection, public std::enable_shared_from_this<Socket> {
 public:
  enum class Kind : std::uint8_t { call, proof, refusal, data, end };

  Socket(Wires& wires, Address own, ConnectionEnd end = {})
      : wires_(wires), world_(wires.world_), own_(std::move(own)), end_(std::move(end)) {}

  void dial(const Address& to) {
    far_machine_ = to.first;
    const auto callee = std::make_shared<Socket>(wires_, to);
    callee->far_machine_ = own_.first;
    callee->far_ = weak_from_this();
    far_ = callee;
    send(Kind::call);
  }

  void wake() override {
    if (!is_open_ || !is_proven_ || has_finished_) return;
    while (std::optional<base::Bytes> message = end_.next(world_.now()))
      send(Kind::data, std::move(*message));
    if (is_finishing_) send(Kind::end);
    has_finished_ = is_finishing_;
  }

  void finish() override {
    is_finishing_ = true;
    wake();
  }

  void close() override {
    if (!std::exchange(is_open_, false)) return;
    const std::shared_ptr<Socket> far = far_.lock();
    if (!far) return;
    if (world_.is_down(own_.first) || (!has_finished_ && world_.one_in(4)))
      std::erase_if(far->inbox_, [](const Packet& it) { return it.kind == Kind::data; });
    if (!world_.is_down(own_.first)) send(Kind::end);
  }

  bool open() const override { return is_open_; }
  bool greeted() const override { return is_proven_; }
  bool proven() const override { return is_proven_; }
  bool found_nobody() const override { return found_nobody_; }
  int tick() override { return ++silent_ticks_; }

  void read() {
    while (is_open_ && !inbox_.empty() && inbox_.front().due <= world_.now()) {
      const bool is_cut = !world_.are_connected(own_.first, far_machine_);
      // The kernel refuses a call even while a launcher is stopped.
      const bool is_for_launcher =
          inbox_.front().kind != Kind::call || wires_.listeners_.contains(own_);
      if (is_cut || world_.is_down(own_.first) || world_.has(own_.first, Blow::pause) ||
          (is_for_launcher && world_.is_launcher_paused(own_.first))) {
        if (!std::exchange(is_held_back_, true)) wires_.held_back_.push_back(shared_from_this());
        return;
      }
      const Packet packet = std::move(inbox_.front());
      inbox_.pop_front();
      take(packet);
    }
  }

  void release() {
    is_held_back_ = false;
    // As after TCP's back-off. A call that was given up meanwhile never arrives.
    world_.after(world_.up_to(std::chrono::milliseconds(400)), [self = shared_from_this()] {
      const std::shared_ptr<Socket> far = self->far_.lock();
      if (self->is_proven_ || self->end_.next || (far && far->is_open_)) self->read();
    });
  }

 private:
  struct Packet {
    Time due;
    Kind kind;
    base::Bytes bytes;
  };

  void send(Kind kind, base::Bytes bytes = {}) {
    const std::shared_ptr<Socket> far = far_.lock();
    const Duration delay = world_.up_to(world_.scene.latency);
    if (far && far->is_open_) {
      far->inbox_.push_back({world_.now() + delay, kind, std::move(bytes)});
      world_.after(delay, [far] { far->read(); });
    } else if (kind == Kind::data && !world_.is_down(far_machine_)) {
      inbox_.push_back({world_.now() + delay, Kind::end, {}});
      world_.after(delay, [self = shared_from_this()] { self->read(); });
    }
  }

  void take(const Packet& packet) {
    silent_ticks_ = 0;
    if (packet.kind == Kind::call) {
      const auto listener = wires_.listeners_.find(own_);
      send(listener == wires_.listeners_.end() ? Kind::refusal : Kind::proof);
      if (listener == wires_.listeners_.end()) return void(is_open_ = false);
      end_ = listener->second(shared_from_this());
    }
    found_nobody_ = packet.kind == Kind::refusal;
    if (packet.kind == Kind::refusal || packet.kind == Kind::end) return close();
    is_proven_ = true;
    if (packet.kind == Kind::data) end_.receive(packet.bytes, world_.now());
    wake();
  }

  Wires& wires_;
  World& world_;
  const Address own_;
  ConnectionEnd end_;
  std::weak_ptr<Socket> far_;
  std::size_t far_machine_ = 0;
  std::list<Packet> inbox_;
  int silent_ticks_ = 0;
  bool is_open_ = true;
  bool is_proven_ = false;
  bool is_finishing_ = false;
  bool has_finished_ = false;
  bool is_held_back_ = false;
  bool found_nobody_ = false;
};

std::shared_ptr<PeerConnection> Wires::call(std::size_t from, Address to, ConnectionEnd end) {
  const auto socket = std::make_shared<Socket>(*this, Address(from, 0), std::move(end));
  socket->dial(to);
  return socket;
}

void Wires::release_what_waits() {
  for (const auto& socket : std::exchange(held_back_, {})) socket->release();
}

}  // namespace gridcast::launch::simulation
