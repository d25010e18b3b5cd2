#pragma once

#include <functional>
#include <future>
#include <mutex>
#include <unordered_map>

#include "control/control_plane.h"
#include "relay/disk_thread.h"
#include "relay/kernel_receivers.h"
#include "relay/layout_record.h"
#include "relay/recording_thread.h"
#include "relay/relay_log.h"
#include "relay/shard_thread.h"

namespace tw {

/// Runs the control plane, and owns the threads that serve it: the shards' and the disk's. They all stop
/// once it has drained. Public calls are safe from any thread.
class ControlThread final : private ControlHost {
 public:
  struct Setup {
    RelayId self{};
    std::shared_ptr<const Mesh> mesh;
    GameList games;
    std::uint64_t egress_bytes_per_s = 0;
    std::uint64_t datagrams_per_s = 0;
    bool trunks_apart = false;
    std::vector<int> cpus;
    bool on_xdp = false;
    std::unique_ptr<Store> store;
    std::unique_ptr<LayoutWriter> layout;  ///< Null for a joined relay, as is `recording_store`.
    Lineage lineage;
    std::unique_ptr<RecordingStore> recording_store;
    std::unique_ptr<net::Port> control_port;
    std::vector<std::unique_ptr<net::Port>> shard_ports;
    Watcher* watcher = nullptr;
  };

  explicit ControlThread(Setup setup);
  ~ControlThread() override { stop(); }

  void ask(Request request, std::function<void(Reply)> done);
  /// It waits for the disk if the file must be recorded first. One call at a time.
  std::optional<Refusal> reload(std::shared_ptr<const Mesh> mesh, GameList games, bool given_up = false);
  void use_addresses(std::shared_ptr<const Mesh> mesh, GameList games);
  void write_layout_again();
  void drain();
  void set_join_addresses(std::vector<Address> addresses);
  void take_secret(const Secret& secret);
  void stop();
  bool wait_for(Duration patience) const;
  std::vector<net::PortCounters> port_counters() const;
  std::shared_ptr<const MeshView> view() const;
  GameList games() const;

 private:
  /// Runs on the thread. False if the relay stopped first: the plane is then not to be used.
  using Task = std::function<void(bool running)>;

  ByteSpan datagram(const Address& to, std::size_t size, Instant not_after) override;
  void flush() override;
  void order(PortIndex shard, Order order) override;
  void store(store::Job job) override;
  void start_task(recording::Task task) override {
    if (recording_store_) recording_store_->submit(std::move(task));
  }
  void set_calendar_offset(std::optional<std::int64_t> offset_us) override {
    if (recording_store_) recording_store_->set_calendar_offset(offset_us);
  }
  void load(control::FetchedBuild build) override;
  void remember(Lineage lineage) override {
    if (layout_) layout_->submit(std::move(lineage));
  }
  void reply(RequestId id, Reply reply) override;
  void log(Severity severity, std::string_view line) override;

  void post(Task task);
  /// Runs it on the thread, and waits.
  std::optional<Refusal> decide(const std::function<std::optional<Refusal>()>& step);
  void run(const std::stop_token& stop);
  void turn();
  void hear_shards(Instant now);
  void meter_sleep(Instant now);
  void meter_receivers(Instant now);
  void count_resources(Instant now);
  void revive_spawners(Instant now);
  void run_tasks(bool running);
  void finish();

  net::Doorbell doorbell_;
  std::unique_ptr<net::Port> port_;
  ControlPlane plane_;
  std::unique_ptr<DiskThread> disk_;
  std::unique_ptr<RecordingThread> recording_store_;
  std::future<LoadedGame> loading_;
  std::unique_ptr<LayoutWriter> layout_;
  std::vector<std::unique_ptr<ShardThread>> shards_;
  LeakWatch leaks_;
  std::vector<int> cpus_;  ///< One for each shard, or none.
  bool on_xdp_;
  std::vector<int> shared_cpus_;  ///< Those of shards that are not pinned, when last metered.
  Instant next_count_ = kLongAgo;
  Instant next_revival_ = kLongAgo;
  KernelReceivers receivers_;
  Instant next_receivers_ = kLongAgo;
  Instant next_metering_ = kLongAgo;
  std::unordered_map<RequestId, std::function<void(Reply)>> open_requests_;
  RequestId next_request_ = 1;
  RelayLog log_;
  Instant next_log_ = kLongAgo;
  std::optional<Reply> last_status_;  ///< If it stopped by draining. Set before `running_` is cleared.

  mutable std::mutex mutex_;  ///< For the next four.
  std::vector<Task> tasks_;
  bool running_ = true;
  std::vector<net::PortCounters> port_counters_;
  std::shared_ptr<const MeshView> view_ = plane_.view();
  GameList games_;

  std::promise<void> finishing_;
  std::shared_future<void> finished_ = finishing_.get_future();
  std::jthread thread_;
};

}  // namespace tw
