#include "launch/cluster/roster.hpp"

#include <asio/post.hpp>

#include "os/blocked_signals.hpp"

namespace gridcast::launch {

Roster::Roster(const Pool& pool, const config::HostPort& own, std::string variables)
    : network_(
          io_, config::Key(std::as_bytes(std::span(pool.secret))),
          [names = pool.names, own](std::size_t at) {
            return config::HostPort{names[at], own.port};
          },
          /*looks_up=*/true),
      gossip_(network_, pool.names.size(), pool.self, kPaceOfHosts, std::move(variables)) {
  network_.listen(own, std::bind_front(&HostGossip::answer, &gossip_));
  gossip_.stand(pool.first);
  tick();
  const os::BlockedSignals blocked;  // The thread inherits this.
  thread_ = std::thread([this] { io_.run(); });
}

Roster::~Roster() {
  io_.stop();
  thread_.join();
}

void Roster::stand(const HostStanding& standing) {
  asio::post(io_, [this, standing] { gossip_.stand(standing); });
}

void Roster::read(RosterNews& news) const {
  const std::scoped_lock lock(mutex_);
  news = news_;
}

void Roster::tick() {
  gossip_.tick(Time::clock::now());
  timer_.expires_after(kTick);
  timer_.async_wait([this](asio::error_code) { tick(); });
  const std::scoped_lock lock(mutex_);
  news_.take_from(gossip_);
}

}  // namespace gridcast::launch
