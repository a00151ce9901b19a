// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.37;

/// Holds one claim for each imported key. Only a pool's commands read it, so the log does not depend on ecrecover.
contract Claims {
    /// A count in the top 32 bits, and the holder below. The holder is zero after a release.
    mapping(address claimKey => uint256) private claims;

    struct Claim {
        address claimKey;
        uint256 value;
        uint8 v;
        bytes32 r;
        bytes32 s;
    }

    /// Takes each claim that has the next count, and passes over the others. Holding and releasing alternate.
    function claim(Claim[] calldata batch) external {
        for (uint256 i; i < batch.length; i++) {
            Claim calldata c = batch[i];
            uint256 count = c.value >> 224;
            bytes32 message = keccak256(abi.encode(block.chainid, address(this), c.value));
            require(c.claimKey != address(0) && ecrecover(message, c.v, c.r, c.s) == c.claimKey);
            require((count & 1 == 0) == (uint224(c.value) == 0));
            if (count == (claims[c.claimKey] >> 224) + 1) claims[c.claimKey] = c.value;
        }
    }

    /// Reads many claims in one call.
    function claimsOf(address[] calldata claimKeys) external view returns (uint256[] memory values) {
        values = new uint256[](claimKeys.length);
        for (uint256 i; i < claimKeys.length; i++) {
            values[i] = claims[claimKeys[i]];
        }
    }
}
