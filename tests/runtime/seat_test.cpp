#include "bootstrap/seat.hpp"

#include <gmock/gmock.h>

#include "os/machine.hpp"
#include "temporary_folder.hpp"

namespace gridcast::runtime {
namespace {

TEST(Seat, IsTakenAgainOnlyOnceItsHolderIsGone) {
  const config::Digest secret = config::random_digest();
  const bootstrap::JobConfig job{.key = config::Key(std::as_bytes(std::span(secret)))};
  std::optional<bootstrap::Seat> first(job);
  const std::uint64_t number = first->number();
  EXPECT_NE(bootstrap::Seat(job).number(), number);
  first.reset();
  EXPECT_EQ(bootstrap::Seat(job).number(), number);
}

TEST(Seat, KnowsHardwareOnlyByAddressesThatNoOtherMachineHas) {
  const TemporaryFolder devices;
  const auto add = [&](const std::string& name, const char* address, const char* origin,
                       const char* bus) {
    create_directories(devices.path() / name / "device");
    devices.write(name + "/address", address);
    devices.write(name + "/addr_assign_type", origin);
    create_symlink(std::filesystem::path("bus") / bus, devices.path() / name / "device/subsystem");
  };
  add("second", "b8:59:9f:00:00:02\n", "0\n", "pci");
  add("first", "3c:ec:ef:00:00:01\n", "0\n", "pci");
  add("set", "3c:ec:ef:00:00:03\n", "3\n", "pci");
  add("local", "52:54:00:00:00:04\n", "0\n", "pci");
  add("usb", "3c:ec:ef:00:00:05\n", "0\n", "usb");
  add("blank", "00:00:00:00:00:00\n", "0\n", "pci");
  add("function", "3c:ec:ef:00:00:06\n", "0\n", "pci");
  devices.write("function/device/physfn", "");
  EXPECT_THAT(os::hardware_addresses(devices.path()),
              testing::ElementsAre("3c:ec:ef:00:00:01", "b8:59:9f:00:00:02"));
}

}  // namespace
}  // namespace gridcast::runtime
