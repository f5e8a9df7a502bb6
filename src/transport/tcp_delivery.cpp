// In a file of its own, because the kernel's header clashes with the C library's netinet/tcp.h,
// whose tcp_info is too old.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>

#include "transport/connection.hpp"

namespace gridcast::transport {

std::optional<Delivery> tcp_delivery(const os::Descriptor& socket) {
  // Linux 6.7 added tcpi_total_rto, three words after the last field that Debian 12's header has.
  // An older kernel leaves it at 0.
  constexpr std::size_t kTimeoutsAt = offsetof(tcp_info, tcpi_snd_wnd) + 3 * sizeof(std::uint32_t);
  std::uint16_t timeouts = 0;
  tcp_info info{};
  std::array<std::byte, std::max(sizeof(info), kTimeoutsAt + sizeof(timeouts))> bytes{};
  socklen_t size = bytes.size();
  if (::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, bytes.data(), &size) != 0) return {};
  std::memcpy(&info, bytes.data(), sizeof(info));
  std::memcpy(&timeouts, &bytes[kTimeoutsAt], sizeof(timeouts));
  const bool has_window = size > offsetof(tcp_info, tcpi_snd_wnd);
  const bool is_full = has_window && info.tcpi_snd_wnd < info.tcpi_snd_mss &&
                       info.tcpi_unacked == 0 && info.tcpi_notsent_bytes > 0;
  // Bytes stay unsent while this machine itself has no route for them, or drops them.
  const bool awaits_network = has_window ? !is_full && info.tcpi_snd_wnd > 0 &&
                                               info.tcpi_unacked + info.tcpi_notsent_bytes > 0
                                         : info.tcpi_unacked > 0;
  return Delivery{.acknowledged_bytes = info.tcpi_bytes_acked,
                  .retransmissions = info.tcpi_total_retrans,
                  .timeouts = timeouts,
                  .bytes_per_second = info.tcpi_delivery_rate,
                  .receiver_is_full = is_full,
                  .awaits_network = awaits_network};
}

}  // namespace gridcast::transport
