// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.37;

/// Orders the records of every pool. It has no owner and no upgrade, judges no record, and uses only SHA-256.
contract Anchor {
    /// Burnt by each append, and again for each 128 bytes of the seal, so that a flood has a price however cheap gas is.
    uint256 private constant FEE = 0.0001 ether;

    /// Every reader must keep every seal, a stranger's too. So one seal must fit in a message between operators.
    uint256 private constant MAX_SEAL = 16384;

    struct Lane {
        bytes32 word; // a hash chain over the lane's headers
        uint64 count;
        uint64 lastBlock; // lets a reader walk back one block at a time, with no search of a range
    }

    mapping(bytes32 lane => Lane) public lanes;

    /// Enough to verify the hash chain, and to void a stranger's record without its body.
    event Header(
        bytes32 indexed lane,
        bytes32 previousWord,
        uint64 previousBlock,
        uint64 time,
        uint32 size,
        bytes32 bodyHash,
        bytes seal
    );
    event Body(bytes32 indexed bodyHash, bytes body);

    /// The seal is a scheme's number, a key and a signature. Only readers check it.
    function append(bytes32 lane, bytes calldata seal, bytes calldata body) external payable {
        require(seal.length <= MAX_SEAL);
        require(msg.value == FEE * (1 + seal.length / 128));
        Lane storage l = lanes[lane];
        bytes32 bodyHash = sha256(body);
        uint64 time = uint64(block.timestamp);
        uint32 size = uint32(body.length);
        emit Header(lane, l.word, l.lastBlock, time, size, bodyHash, seal);
        emit Body(bodyHash, body);
        l.word = sha256(abi.encodePacked(l.word, time, size, bodyHash, seal));
        l.count++;
        l.lastBlock = uint64(block.number);
    }
}
