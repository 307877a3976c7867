#include "manager/manager_frontend.h"

#include <algorithm>
#include <functional>

#include "common/probe.h"

namespace ldfs {

ManagerFrontend::ManagerFrontend(std::shared_ptr<FrontendContext> context, size_t loop_index)
    : context_(std::move(context)),
      loop_index_(loop_index),
      runtime_(context_->loops.get_runtime(loop_index)) {
  AcceptorOptions options{.cluster_key = context_->cluster_key};
  const size_t client_loop_count = std::max<size_t>(context_->loops.size() - 1, 1);
  options.request_memory_bytes /= client_loop_count;
  options.small_frame_memory_bytes /= client_loop_count;
  connections_.emplace(context_->quota, std::bind_front(&ManagerFrontend::handle_frame, this));
  acceptor_.emplace(runtime_, options,
                    std::bind_front(&ConnectionList::add_connection, &*connections_));
  confirmation_request_.emplace(runtime_.clock, [this] { request_confirmation(); });
}

void ManagerFrontend::add_stream(std::unique_ptr<Stream> stream, const FrameHeader& first_header) {
  if (!acceptor_) return;
  runtime_.network.attach_stream(*stream);
  acceptor_->start_handshake(std::move(stream), encode(first_header));
}

void ManagerFrontend::shut_down() {
  acceptor_.reset();
  connections_.reset();
  confirmation_request_.reset();
  new_reads_.clear();
  unconfirmed_reads_.clear();
}

void ManagerFrontend::handle_frame(const std::shared_ptr<Connection>& connection, Frame frame) {
  const uint64_t generation_number = context_->generation_number;
  std::optional<ConcurrentResult> result;
  if (generation_number != 0) {
    result = try_execute_read(context_->cache, context_->cluster_key, runtime_.clock,
                              connection->get_peer_identity(), frame);
  }
  if (!result) return forward_frame(connection, std::move(frame));
  if (new_batch_.read_count++ == 0) new_batch_.generation_number = generation_number;
  std::vector<OpenedFile>& files = new_batch_.opened_files;
  if (result->opened_file && (files.empty() || files.back() != *result->opened_file)) {
    files.push_back(*std::move(result->opened_file));
  }
  new_reads_.push_back({connection, std::move(frame), std::move(result->reply)});
  confirmation_request_->schedule();
}

void ManagerFrontend::forward_frame(const std::shared_ptr<Connection>& connection, Frame frame) {
  if (loop_index_ == 0) {
    return context_->host->dispatch_frame(std::make_shared<ReplyChannel>(connection), frame);
  }
  auto channel = std::make_shared<ReplyChannel>(connection, context_->loops, loop_index_,
                                                std::move(frame.reservation));
  context_->loops.send(
      loop_index_, 0, [context = context_, channel = std::move(channel), frame = std::move(frame)] {
        if (context->host != nullptr) context->host->dispatch_frame(channel, frame);
      });
}

void ManagerFrontend::request_confirmation() {
  unconfirmed_reads_[++batch_count_] = std::exchange(new_reads_, {});
  auto on_result = [self = shared_from_this(), batch_number = batch_count_](bool is_confirmed) {
    self->context_->loops.send(0, self->loop_index_,
                               [=] { self->finish_reads(batch_number, is_confirmed); });
  };
  context_->loops.send(loop_index_, 0,
                       [context = context_, batch = std::exchange(new_batch_, {}),
                        on_result = std::move(on_result)]() mutable {
                         if (context->host == nullptr) return;
                         context->host->confirm_reads(std::move(batch), std::move(on_result));
                       });
}

// The main loop executes an unconfirmed read again, or forwards or refuses it.
void ManagerFrontend::finish_reads(uint64_t batch_number, bool is_confirmed) {
  const auto batch = unconfirmed_reads_.extract(batch_number);
  if (!batch) return;
  if (!is_confirmed) hit_probe<"namespace.reads_unconfirmed">();
  for (ExecutedRead& read : batch.mapped()) {
    if (is_confirmed) {
      read.connection->send_frames(std::move(read.reply));
    } else {
      forward_frame(read.connection, std::move(read.frame));
    }
  }
}

}  // namespace ldfs
