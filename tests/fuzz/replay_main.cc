// Runs a fuzz target without libFuzzer: on each file of a corpus directory, if that exists, and
// then on a fixed sequence of random inputs and mutations of those files.
//
// Usage: NAME_fuzzer CORPUS_DIRECTORY
#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>
#include <vector>

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);

namespace {

using Input = std::vector<uint8_t>;

constexpr size_t kGeneratedInputCount = 1000;

std::vector<Input> read_corpus(const std::filesystem::path& directory) {
  std::vector<Input> corpus;
  if (!std::filesystem::exists(directory)) return corpus;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    std::ifstream file(entry.path(), std::ios::binary);
    corpus.emplace_back(std::istreambuf_iterator<char>(file), std::istreambuf_iterator<char>());
  }
  std::ranges::sort(corpus);
  return corpus;
}

// Small values are frequent, because they pass more length and tag checks than uniform bytes do.
uint8_t generate_byte(std::mt19937& random) {
  const auto bit_count = random() % 9;
  return static_cast<uint8_t>(random() % (1U << bit_count));
}

Input generate_input(const std::vector<Input>& corpus, std::mt19937& random) {
  if (corpus.empty() || random() % 4 == 0) {
    const auto max_size = 2U << (random() % 10);
    Input input(random() % max_size);
    for (uint8_t& byte : input) byte = generate_byte(random);
    return input;
  }
  Input input = corpus[random() % corpus.size()];
  for (auto count = 1 + (random() % 4); count > 0 && !input.empty(); --count) {
    const size_t index = random() % input.size();
    input[index] = generate_byte(random);
    if (random() % 8 == 0) input.resize(index);
  }
  return input;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    std::cerr << "usage: " << arguments[0] << " CORPUS_DIRECTORY\n";
    return 2;
  }
  const std::vector<Input> corpus = read_corpus(arguments[1]);
  for (const Input& input : corpus) LLVMFuzzerTestOneInput(input.data(), input.size());
  std::mt19937 random(1);
  for (size_t index = 0; index < kGeneratedInputCount; ++index) {
    const Input input = generate_input(corpus, random);
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
  std::cout << corpus.size() << " corpus files and " << kGeneratedInputCount
            << " generated inputs passed\n";
}
