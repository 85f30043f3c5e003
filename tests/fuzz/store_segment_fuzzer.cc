// Recovers a store whose segments and state file have arbitrary blocks. Most get a valid seal, so
// that the input reaches the code behind the checksum.
#include <fuzzer/FuzzedDataProvider.h>

#include "store/segments/segment_format.h"
#include "store_fuzz_exercise.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace picket;
  FuzzedDataProvider input(data, size);
  test::SimulatedStore node;
  test::write_sample_store(node);
  sim::DiskImage image = node.disk.get_image();
  for (int count = 0; count < 8 && input.remaining_bytes() > 0; ++count) {
    auto& [name, file] = *std::next(image.begin(), input.ConsumeIntegral<uint8_t>() % image.size());
    file.blocks.resize(file.size / kDiskBlockBytes);
    const size_t index = input.ConsumeIntegral<uint8_t>() % file.blocks.size();
    const std::optional<SegmentName> segment = parse_segment_name(name);
    const uint64_t seed = segment ? segment->salt + (index * kDiskBlockBytes) : 0;
    disk_format::Frame frame;
    disk_format::State state;
    google::protobuf::MessageLite& message =
        segment ? static_cast<google::protobuf::MessageLite&>(frame) : state;
    std::string block = input.ConsumeRandomLengthString(1024);
    static_cast<void>(unseal_message(file.blocks[index].view(), seed, message));
    if (input.ConsumeBool() && message.MergeFromString(block)) block = seal_message(message, seed);
    block.resize(kDiskBlockBytes);
    file.blocks[index] = Buffer::from_string(std::move(block));
  }
  node.disk.restore_image(std::move(image));
  test::exercise_store(node);
  return 0;
}
