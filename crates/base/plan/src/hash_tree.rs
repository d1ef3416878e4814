//! A hash tree, so that one seal can cover something for each of a site's gateways, and each can check its own alone.

pub type Hash = [u8; 32];

/// The leaves first. The last level is the root alone.
#[derive(Debug)]
pub struct HashTree(Vec<Vec<Hash>>);

impl HashTree {
    pub fn over(mut leaves: Vec<Hash>) -> HashTree {
        leaves.resize(leaves.len().next_power_of_two(), Hash::default());
        let above = |level: &Vec<Hash>| {
            (level.len() > 1).then(|| level.chunks(2).map(|pair| branch(pair[0], pair[1])).collect())
        };
        HashTree(std::iter::successors(Some(leaves), above).collect())
    }

    pub fn root(&self) -> Hash {
        self.0[self.0.len() - 1][0]
    }

    pub fn leaf(&self, place: usize) -> Hash {
        self.0[0][place]
    }

    /// The sibling at each level, from the leaf up.
    pub fn path(&self, place: usize) -> Vec<Hash> {
        let below_root = &self.0[..self.0.len() - 1];
        below_root.iter().enumerate().map(|(height, level)| level[(place >> height) ^ 1]).collect()
    }

    pub fn root_above(leaf: Hash, path: &[Hash]) -> Hash {
        path.iter().copied().fold(leaf, branch)
    }
}

/// The two are sorted, so that a path need not say on which side each sibling is.
fn branch(one: Hash, other: Hash) -> Hash {
    blake3::derive_key("poletop 2 branch", &[one.min(other), one.max(other)].concat())
}

pub fn short(hash: Hash) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
}
