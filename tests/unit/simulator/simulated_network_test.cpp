#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace ldfs {
namespace {

// Reads everything that arrives.
class Endpoint {
 public:
  void attach(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    error = 0;
    stream->set_handlers([this] { read_bytes(); }, [this] { ++writable_count; });
  }
  size_t write(std::string_view bytes) const { return stream->write({&bytes, 1}).value(); }

  std::unique_ptr<Stream> stream;
  std::string received;
  int error = 0;
  int writable_count = 0;

 private:
  void read_bytes() {
    std::array<char, 3> bytes{};
    const StatusOr<size_t> size = stream->read(bytes);
    error = get_errno(size.status());
    received.append(bytes.data(), size.value_or(0));
    if (error != 0) stream.reset();
  }
};

struct SimulatedNetworkTest : testing::Test {
  SimulatedNetworkTest() {
    listener = server.get_host()
                   .listen("server:1", [this](auto stream) { receiver.attach(std::move(stream)); })
                   .value();
    connect("server:1");
  }
  void connect(const std::string& address) {
    sender.attach(client.get_host().connect(address));
    simulator.run_for(1s);
  }

  Simulator simulator;
  SimulatedNetwork& network = simulator.get_network();
  SimulatedProcess& client = simulator.add_process("client");
  SimulatedProcess& server = simulator.add_process("server");
  std::unique_ptr<Listener> listener;
  Endpoint sender;
  Endpoint receiver;
};

TEST_F(SimulatedNetworkTest, FullBufferShortensWritesUntilThePeerReads) {
  network.get_options().buffer_size = 8;
  server.pause();
  EXPECT_EQ(sender.write("0123456789"), 8);
  simulator.run_for(1s);
  EXPECT_EQ(sender.writable_count, 0);
  server.resume();
  simulator.run_for(1s);
  EXPECT_EQ(receiver.received, "01234567");
  EXPECT_EQ(sender.writable_count, 1);
}

TEST_F(SimulatedNetworkTest, KillResetsConnectionsAndRefusesNewOnes) {
  server.kill();
  simulator.run_for(1s);
  EXPECT_EQ(sender.error, ECONNRESET);
  connect("server:1");
  EXPECT_EQ(sender.error, ECONNREFUSED);
}

TEST_F(SimulatedNetworkTest, PowerLossSendsNoResetUntilTheHostReturns) {
  server.lose_power();
  sender.write("a");
  simulator.run_for(1min);
  EXPECT_EQ(sender.error, 0);
  server.restore_power();
  simulator.run_for(1s);
  EXPECT_EQ(sender.error, ECONNRESET);
}

TEST_F(SimulatedNetworkTest, OneWayPartitionDelaysOneDirection) {
  network.partition_one_way(client.get_host(), server.get_host());
  sender.write("request");
  receiver.write("reply");
  simulator.run_for(1s);
  EXPECT_EQ(receiver.received, "");
  EXPECT_EQ(sender.received, "reply");
  network.heal_all();
  simulator.run_for(1s);
  EXPECT_EQ(receiver.received, "request");
}

TEST_F(SimulatedNetworkTest, HeldBytesOutliveTheSender) {
  const NetworkFlow flow = client.get_host().list_flows_to(server.get_host()).at(0);
  flow.hold();
  sender.write("late");
  client.kill();
  simulator.run_for(1s);
  EXPECT_EQ(receiver.received, "");
  flow.release_bytes();
  simulator.run_for(1s);
  EXPECT_EQ(receiver.received, "late");
  EXPECT_EQ(receiver.error, 0);
  flow.release();
  simulator.run_for(1s);
  EXPECT_EQ(receiver.error, ECONNRESET);
}

TEST_F(SimulatedNetworkTest, InterceptorModifiesBytes) {
  network.set_interceptor([](const NetworkFlow&, std::span<char> bytes) { bytes[0] = 'x'; });
  sender.write("abc");
  simulator.run_for(1s);
  EXPECT_EQ(receiver.received, "xbc");
}

}  // namespace
}  // namespace ldfs
