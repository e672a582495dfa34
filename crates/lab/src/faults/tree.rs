//! The tree as it stands, and the targets that depend on it.

use std::cmp::Reverse;

use crate::cluster::Cluster;
use crate::scenario::Target;

/// The leader, and the stations that have a path to it.
pub struct Tree {
    /// The leader first, and every station after its parent.
    members: Vec<usize>,
    parents: Vec<Option<usize>>,
    children: Vec<Vec<usize>>,
    /// The stations in each one's branch, itself included.
    sizes: Vec<usize>,
}

impl Tree {
    /// The tree under `leader`, given the parent that each station claims.
    pub fn new(leader: usize, mut parents: Vec<Option<usize>>) -> Tree {
        parents[leader] = None;
        let mut children = vec![Vec::new(); parents.len()];
        for (station, parent) in parents.iter().enumerate() {
            parent.inspect(|parent| children[*parent].push(station));
        }
        let mut tree =
            Tree { members: Vec::new(), sizes: vec![0; parents.len()], parents, children };
        tree.members = tree.branch(leader);
        for &station in tree.members.iter().rev() {
            let below: usize = tree.children[station].iter().map(|child| tree.sizes[*child]).sum();
            tree.sizes[station] = 1 + below;
        }
        tree
    }

    /// The running cluster's tree, unless nobody leads just now. A deposed leader may not know it
    /// yet, so the one with the newest seal counts.
    pub fn observe(cluster: &Cluster) -> Option<Tree> {
        let rows = cluster.rows();
        let leaders =
            (0..rows.len()).filter(|&s| rows[s].leading.get() == 1 && cluster.is_running(s));
        let leader = leaders.max_by_key(|station| rows[*station].round.get())?;
        let parent = |station: usize| {
            let reachable = |parent: &usize| rows[*parent].side.get() == rows[station].side.get();
            rows[station].parent().filter(|parent| cluster.is_running(station) && reachable(parent))
        };
        Some(Tree::new(leader, (0..rows.len()).map(parent).collect()))
    }

    fn branch(&self, head: usize) -> Vec<usize> {
        let (mut branch, mut next) = (vec![head], 0);
        while let Some(&station) = branch.get(next) {
            branch.extend(&self.children[station]);
            next += 1;
        }
        branch
    }

    /// The stations that have children.
    pub fn relays(&self) -> impl Iterator<Item = usize> {
        self.members.iter().copied().filter(|station| self.sizes[*station] > 1)
    }

    /// The most hops between two stations.
    pub fn diameter(&self) -> u32 {
        let (mut heights, mut diameter) = (vec![0; self.parents.len()], 0);
        for &station in self.members.iter().rev() {
            if let Some(parent) = self.parents[station] {
                diameter = diameter.max(heights[parent] + heights[station] + 1);
                heights[parent] = heights[parent].max(heights[station] + 1);
            }
        }
        diameter
    }

    /// The other stations whose path to the leader goes through one of `targets`.
    pub fn behind(&self, targets: &[usize]) -> Vec<usize> {
        let mut targeted = vec![false; self.parents.len()];
        targets.iter().for_each(|target| targeted[*target] = true);
        let mut cut = targeted.clone();
        for &station in &self.members {
            cut[station] |= self.parents[station].is_some_and(|parent| cut[parent]);
        }
        self.members.iter().copied().filter(|&station| cut[station] && !targeted[station]).collect()
    }

    /// The stations that a target names, if it depends on the tree and the tree has them.
    pub fn resolve(&self, target: &Target) -> Option<Vec<usize>> {
        match *target {
            Target::Leader => Some(vec![self.members[0]]),
            Target::MidTree => self.path(1),
            Target::Path(count) => self.path(count),
            Target::Subtree(share) => {
                let wanted = share * self.parents.len() as f64;
                let off = |station: &&usize| (self.sizes[**station] as f64 - wanted).abs();
                let head = self.members[1..].iter().min_by(|a, b| off(a).total_cmp(&off(b)))?;
                Some(self.branch(*head))
            }
            _ => None,
        }
    }

    /// The station, other than the leader, whose loss leaves the largest piece smallest.
    fn middle(&self) -> Option<usize> {
        let largest_piece = |&station: &usize| {
            let below = self.children[station].iter().map(|child| self.sizes[*child]);
            below.fold(self.members.len() - self.sizes[station], usize::max)
        };
        self.members[1..].iter().copied().min_by_key(largest_piece)
    }

    /// Grows a line from the middle, through the largest branches. It takes in the leader only when
    /// no other relay is next to it, and a leaf only after that.
    fn path(&self, count: usize) -> Option<Vec<usize>> {
        let mut line = vec![self.middle()?];
        while line.len() < count {
            let ends = [(0, line[0]), (line.len(), line[line.len() - 1])];
            let neighbours = ends.into_iter().flat_map(|(at, end)| {
                self.children[end].iter().chain(&self.parents[end]).map(move |next| (at, *next))
            });
            let rank = |&(_, next): &(usize, usize)| {
                (self.sizes[next] == 1, next == self.members[0], Reverse(self.sizes[next]))
            };
            match neighbours.filter(|(_, next)| !line.contains(next)).min_by_key(rank) {
                Some((at, next)) => line.insert(at, next),
                None => break,
            }
        }
        Some(line)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 0 leads two branches, 1-2-3-{4,5} and 6-7. Stations 8 and 9 are each other's parents.
    fn tree() -> Tree {
        let parents = [9, 0, 1, 2, 3, 3, 0, 6, 9, 8];
        Tree::new(0, parents.map(Some).to_vec())
    }

    #[test]
    fn targets_follow_the_tree() {
        let resolve = |target| tree().resolve(&target).unwrap();
        assert_eq!(resolve(Target::Leader), [0]);
        assert_eq!(resolve(Target::MidTree), [1]);
        assert_eq!(resolve(Target::Path(3)), [3, 2, 1]);
        assert_eq!(resolve(Target::Subtree(0.3)), [3, 4, 5]);
    }

    #[test]
    fn a_cycle_is_no_part_of_the_tree() {
        assert_eq!(tree().diameter(), 6);
        assert_eq!(tree().behind(&[2, 3, 8]), [4, 5]);
    }
}
